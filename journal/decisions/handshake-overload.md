# Handshake overload

## Problem

The first two runs of `kestrel.yaml` (38,000 processes on 60 machines of 8 cores) found a state that does not recover by itself.
In the first, one 1,500-node site lost its ledger during start-up, without any load, and had no leader 100 s later. In the
second, the five 1,500-node sites reached a CPU load of 0.95 under traffic and all lost theirs.

A gateway's counters showed no link at all, not even to its neighbors, and several hundred handshake replies per second.

## Cause

Once a stall outlasts the 2 s lease, every leaf dials six relays, each with a new key every 550 ms. A reply costs a gateway 450 us.
The limit was 1,000 replies per second of wall time, and a gateway that gets a quarter of a core computes 500. So the limit
never applied: requests queued in a socket buffer of many megabytes, every reply came after its request had been given up,
and the gateways' own dials waited in the same queue.

## Reproduction

One site of 12 gateways, 588 scanners and 900 robots with 5 closures/s, and all gateways paused for 4 s.

| Change | Result on 4 cores |
|---|---|
| None | No link on any gateway 60 s later |
| A leaf without any link for 3 s sends one request per 600 ms, and a relay's old dials share 40 per second | The same: the queue that had already formed took minutes to drain |
| Also 250 replies per second, with a quarter of the burst reserved for gateways | Recovers by itself: the longest healthy delay is 22 s on 4 cores, and 3.5 s on 8 |

The lower limit makes the gateway drop queued requests without computing anything. Stopping all 12 gateways is far
outside P5's single failure, but the 3.5 s shows that a whole site's reconnection still takes seconds.
