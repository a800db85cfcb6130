# Transport: our own protocol over UDP

## Problem

A closure must reach a robot over a lossy, reordering radio ahead of a 4 MiB patch, the robot's buffer and rate must hold
summed over all of its links, and the same code must run in a deterministic simulator. TCP has no priorities and no limit
across connections. quic-go owns its goroutines and timers and limits offsets, not packets. Neither was measured: both fail
a requirement. `internal/transport/link` is a small QUIC-like protocol with a Noise handshake and no I/O.

All numbers are from the package's virtual network. "Robot" is 10 Mbit/s, 64 KiB, 10 + 0..5 ms each way and 1% loss. "Slow
robot" is 1 Mbit/s, 20 + 0..20 ms and 5% loss. Delays are one-way. Each figure is one seeded run unless it is a range.

## Sending safety data twice

20,000 closures, one every 200 ms, on an idle link:

| | p50 | p99 | p99.9 | Duplicates |
|---|---|---|---|---|
| Robot, retransmission only | 13.7 ms | 16.2 ms | 74.7 ms | 1% |
| Robot, sent twice | 13.1 ms | 16.0 ms | 16.1 ms | 99% |
| Slow robot, retransmission only | 40.4 ms | 171 ms | 336 ms | 4% |
| Slow robot, sent twice | 39.9 ms | 49.6 ms | 184 ms | 94% |

A closure waits for the slowest of about 25 robots and for their receipts, so its p99 is the link's p99.98. We send twice,
but only on links with a leaf and a recent loss, and not under backlog. The price is twice the safety bytes on the radio:
a fleet with no other traffic has a robot amplification near 2.

## Loss detection without a timer

QUIC declares a loss when a packet is older than a round trip and a later one is acknowledged. With delayed ACKs and
reordering, that fires for a packet that arrived just after the ACK left. We ask instead whether the ACK was *written* a
reorder window after the packet should have arrived, which the ACK's delay field tells. The return path and pauses of either
process drop out of the test. Without the reorder window, a patch has amplification 1.10 and takes 4.1 s; with it, at most
1.001 and 3.7 s. With both processes paused half of the time, in slices of up to 20 ms, amplification stays at 1.000 and the
patch takes 5.2 s.

The sender asks for prompt ACKs with PING, because only it knows its delay window. A robot sends about 540 packets for
the 3,650 of a patch.

## The delay window

Credit alone lets every robot have 46 KiB in a queue that they share. Closure p50 to an idle robot, while others on its
100 Mbit/s radio receive 40 MiB in total:

| | 12 robots | 40 robots | 150 robots | One robot throttled to 1 Mbit/s | Patch to one robot |
|---|---|---|---|---|---|
| Credit only | 25 ms | 126 ms | 532 ms | 352 ms | 3.64 s |
| Delay window | 19 ms | 22 ms | 24 ms | 32 ms | 3.71 to 3.81 s |

What went wrong on the way:

- The first target was 5 ms plus a quarter of the base round trip. The slow robot's jitter and its 10 ms per datagram looked
  like a queue, and a patch took over 60 s. Adding one transmission time and twice the measured variation gave 38 s.
- We then capped that jitter allowance at a third of the base, fearing feedback from queue to variation to target. At
  2 + 0..30 ms, 5 MB took 34.7 s instead of 5.9 s. A fixed cap of 30 ms gives 6.0 s and costs 3 to 7 ms at p90 on the shared
  radio. Three times the variation does feed back: p90 with 150 robots goes from 33 to 56 ms.
- Slow start overshot when many transfers began together. The worst closure with 40 robots, each change alone:

| Variant | Worst closure | Patch to one robot |
|---|---|---|
| Target 7 ms, doubling below the target | 55 ms | 3.70 to 3.75 s |
| Target 5 ms | 51 ms | 3.70 to 3.75 s |
| Growth by half instead of doubling | 38 ms | 3.74 to 3.77 s |
| Doubling only below half of the target | 33 ms | 3.71 to 3.77 s |
| The last with target 5 ms (chosen) | 31 ms | 3.71 to 3.81 s |

Still open: with 150 simultaneous starts, the initial three datagrams each are a 50 ms burst. Sharing is also uneven near
saturation: the last of 12 robots finishes after 4.5 s, against 3.6 s without the window.

## Tunnels

Routing around a cut in the gossip layer would have needed a second path for every kind of message. A tunnel makes the link
itself take the detour, end-to-end encrypted. Nesting a tunnel in a tunnel can loop as paths change, so envelopes carry a
source route and use direct links only. Following the peer's newest packet, as we do for addresses, would oscillate when only
one direction is cut; each side therefore picks its own path and tests the direct one with a numbered PING. A dial through
a forwarder that must first dial the target takes 431 ms. A forwarder that dials for every request sent a dead target 4.9
datagrams per second per dialer, so after 3 s only every second request is forwarded.
