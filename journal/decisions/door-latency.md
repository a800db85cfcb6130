# The stages of a clearance

Simulated figures are from the first 10 s of a scenario with seed 11, one run each. "Clearance" is p50 / p99 in ms over all closes.
Half of those find the zone closed already. The stages are those of the other half, from a probe in the leader.

| Stage, p50 / p99 at `961b3668` | `zones-lookahead` | The same on real processes, on a shared machine | `zones-no-faults` | Floor |
|---|---|---|---|---|
| The commit of the close | 2 / 3 | 5 / 35 | 2 / 3 | 1.4 |
| The wait for the publication to all robots | Not needed | Not needed | 15 / 39 | 0 |
| Delivery, sync and the commit of the receipts | 57 / 101 | 72 / 110, by subtraction | 56 / 112 | About 41: the slowest radio round trip, 29 to 30, a sync of 10, and a commit |
| The commit of the clear period | 2 / 3 | 5 / 17 | 2 / 3 | 0 |
| The clock proof and the read, beyond that | 0 / 0 | 0 / 1 | 0 / 0 | 0 |

My guess was wrong that the proof and the read delay a first close: they run beside the delivery. The proof is the whole wait of a close that finds its zone clear.

## Throttled robots

In `zones-lookahead-faults.yaml`, most doors waited for a robot that was neither silent nor far: its path carries 256 Kbit/s, its relay
sends at the advertised 10 Mbit/s, and a state queued in the network behind up to 64 KiB of `normal` messages.

While it sends closures, a relay now limits the `normal` and `bulk` bytes in flight to a leaf once four samples in a row show a queue of 40 ms (`link/slowpath.go`).

| | Before | After |
|---|---|---|
| Clearance in `zones-lookahead-faults.yaml` | 289 / 3,065 | 83 / 3,065 |
| Deliveries pending at the end, to paused and throttled devices | 2,167 | 2,394 |

With the throttles alone, clearance is now 53 / 197. The cost is that such a robot gets one datagram for each round trip, and so its updates later.
The delay window of patches would do the same, but its target of 5 ms would also slow the bursts of healthy robots.
