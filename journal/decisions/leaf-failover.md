# Devices that were seconds late after a relay failure

## How it was found

The promise check missed P5 in 6 of 2,328 probes on links of 5 Mbit/s with 3% loss ([promise-check.md](../reviews/promise-check.md)). My guess had been that the `normal` class starves
behind promoted transfers, and simulations of one site never showed it. The debug logs of the late robots did: five of the six that I read were served by,
or moved to, **a gateway of the other site**, while their own site had working relays. A second site in the scenario reproduced it at once, with delays of up to 9 s.

The chain: after a failover the leaf has no credit for a new link for about 0.6 s. It still sent requests and dropped the replies. So each relay looked
dead after 150 ms, the dials spread down the ranking and used up the request tokens, and whichever relay was asked last became the standby. At the next failover
that was the primary. A window of 43 KB carries about 250 KB/s over that round trip, so the link stayed busy, and a busy leaf never returned.

## Changes

`scenarios/targets/lossy-failover.yaml` in the simulator. The figures are the median and the maximum, over the seeds, of each run's longest healthy delay. The changes are
cumulative. Without faults, a similar single site has 0.7 s and 1.3 s for the `probe` entry.

| Variant | Seeds | `probe` (normal) | `safety` |
|---|---|---|---|
| Before | 32 | 2.31, 7.09 s | 1.47, 2.44 s |
| Dials wait for credit, other sites are dialed last, and a leaf leaves them even when busy | 32 | 1.73, 2.48 s | 1.12, 1.81 s |
| `normal` gets one packet after two promoted ones | 32 | 1.70, 2.54 s | 1.11, 1.92 s |
| No safety copies once a third of the window holds safety data | 32 | 1.59, 1.83 s | 1.12, 1.33 s |
| The same build | 64 | 1.60, 2.18 s | 1.08, 1.91 s |
| A silent link keeps its window but cannot grow (wrong, see below) | 64 | 1.64, 2.55 s | 1.06, 2.12 s |
| A busy primary is polled every 150 ms | 64 | 1.60, 2.49 s | 1.02, 2.11 s |
| Before, with the final scenario (24 senders of `small` instead of 8) | 64 | 2.26, 8.67 s | 1.39, 2.96 s |
| A silent link gets the minimum, and a return waits for 1 s without a busy link | 64 | 1.61, 2.08 s | 1.02, 1.70 s |
| **Copies stop only while safety data waits** | 64 | 1.56, 2.07 s | 1.01, 1.48 s |

- The first change is most of the gain. The share for `normal` hardly shows in `probe`, but the worst `bursts` delay fell from 3.7 to 3.2 s. Without it, a promoted
  4 MiB patch blocks the normal messages of every other sender for its whole duration.
- When a busy primary and the standby died together, the primary stayed preferred, so its window and overdraft left no credit for a third link until its lease
  lapsed: 2.26 s in a directed test, and now 1.08 s. That is probably the robot that once stalled for 3 s in the promise check.
- A voluntary return 30 ms after a busy period gave the new primary 3.5 KB for a second, because the old one's overdraft still counted.
- The first rule for copies never applied in the 3.5 KB window for which it was meant: a closure and its copy fill that window, so one closure is less than a third of it. Its unit test showed that.
- With 8 senders of `small`, the worst delays were the client's own queue (10 publishes per second each, one at a time), which hid the product's.
- Not built: a smaller overdraft computed from the holes that the leaf has seen. At 1% to 3% loss those holes are as large as the overdraft.

A model review found that the window of a silent primary was reclaimed while its stream data still waited behind a hole. Such a link is now closed.

A later change of timing made the test of the return fail for 8 of 9 seeds: a busy leaf with a primary and a standby in the other site had no credit for a link to its own. It now keeps no such standby while it is busy.

## On real processes

Sixteen runs of the promise check, each alone on an 8-core machine, before that last change:

| Fleet | Probes | P5 misses | Slowest probe |
|---|---|---|---|
| `fleet-with-relays-small.yaml` (5 Mbit/s, 3% loss) | 2,434 | 0 (before: 6 of 2,328) | 2.11 s |
| `fleet.yaml` | 4,161 | 1 (before: 0 of 3,938) | 2.84 s, against a limit of 2.63 s |

The miss was a closure's unrequired target on the slowest machine. Such a target waits up to 0.53 s for its burst, the first receipt was seen only after 0.93 s, and the leader was paused at 1.41 s. The cause of that first delay is not established.

## Buffers below 64 KiB

I generated 256 scenarios with 1 to 4 sites, six kinds of radio, three buffer sizes and three single faults each, and read the traces of those above 2.5 s.

| Cause | What was done |
|---|---|
| A robot with 32 KiB. It has no early reclaim, so the successor of a busy primary had 1.8 KB for 0.6 s and 4.7 KB for 2 s more. | Its busy window is now 14.7 KB instead of 21.8 KB. The four cases fell from 3.5, 3.4, 2.8 and 2.6 s to 1.9, 1.6, 0.9 and 1.3 s. **Their patches take 1.2 to 2.1 times as long.** With 16.4 KB, which an existing test expected, the first case took 3.6 s, so that test now expects 45% of such a buffer. |
| A remote sender's publish with `zone` to a partitioned site, which the client repeats before its next one | As designed. The docs now say so. |
| A sender above its rate of one publish per commit, with voters 120 ms away | The client's own queue; it needs no fault. |
| The only gateway of a site fails, with 120 ms to the next site | Up to 3.3 s, which is 1.6 to 2.0 s more than the first seconds of those runs. Not changed. |
