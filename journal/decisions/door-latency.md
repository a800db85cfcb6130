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

Over 20 s, `zones-lookahead-faults.yaml` now has 61 / 3,065, and `site-zones.yaml`, which has no lookahead, 98 / 3,065. The 3.06 s are the wait for a newly paused robot.

## The third commit

The leader proposes the start of a clear period right behind the receipts that will cause it, if they cover every robot that blocked at the last evaluation.
One round commits both. The prediction only writes the audit record: each answer is still evaluated on the committed state. If another command intervenes,
the audit log has a short clear period of which no caller was told, as it could before.

That stage went from 2.1 ms to 0, and clearance in 6 s of `zones-lookahead.yaml` from 47.1 to 44.6 ms at p50. With a sync of 100 ms on the gateways it saves 199 ms.

| Not built | Gain | Reason |
|---|---|---|
| Voters derive the record from the receipts | The same | A verdict depends on the leader's own clock and reports |
| A robot confirms a state before its sync | 49 / 95 to 38 / 87, with robots whose sync takes no time; and most syncs of the devices | A clear zone promises that the closure is on each robot's disk |
| `?wait=` without its last read | One proof, 25 to 40 ms, for such callers. The lab and the Go client watch a stream. | A proof from before the last receipt shows no instant at which the zone was clear |

## Clear answers that lapse

**A newly listed robot.** An earlier report proves that it cannot enter without the closure, so keeping its waiver would be safe if the feed is right.
But a robot that is positioned in a zone must confirm, and the later report may be the evidence that the earlier one was wrong. So the rule stays.
It was a known issue for a while, as clearance-lapse, but is the specified behaviour: [the manual](../../docs/concepts/positions.md#lookahead) states it,
and `TestReportThatAddsAClosedZoneEndsItsClearanceUntilTheRobotConfirms` requires it.

Healthy robots caused lapses only because their state waited up to 40 ms behind that of the zone. The spacing now shrinks with the share of robots that the last publication reached.
Seeds 12 and 13 of `zones-lookahead.yaml`, each with and without the patch:

| Spacing | Lapses in 1,398 closed periods | Clearance p50 | Syncs for each delivery |
|---|---|---|---|
| 40 ms | 24 | 44 to 48 | 1.19 to 1.25 |
| **Proportional** | 2 | 45 to 51 | 1.23 to 1.30 |

It did not improve p99, which I had expected. I chose it because a door that unlocks and locks again is worse than 2 ms.

**A second suspension** replaced the first, whose closures then waited again. A permit now keeps both. Step 3 of [the argument](permits.md#the-safety-argument) covers that,
`lab/doormodel` has the rule and a mutant, and `lab/mutation` a planted defect. The checker already counts from the robot's last permit.

## Real processes

`505b35e0` and `5c4932f8` ran alternately on 32 cores, with the new seeds 5501 to 5503. The second has every other change between them too.
Steal was up to 4%, and 11% in the run marked †. Each run ended 1 s after its load, so patches stayed pending. No run broke a rule of zones.

| Clearance | Before | After | Target |
|---|---|---|---|
| 20 s of `zones-lookahead-faults.yaml`, p50 | 90, 272, 144 | 84, 93, 83 | 100: **met** |
| 10 s of `zones-lookahead.yaml` | 70 / 125, 68 / 111, 71 / 137 | 76 / 190, 76 / 472 †, 65 / 139 | 50 / 80: missed |
| 10 s of `zones-no-faults.yaml` | 95 / 238, 84 / 201, 89 / 218 | 110 / 272, 81 / 222, 82 / 400 | 85 / 170: p50 met twice, p99 missed |
| Its devices' CPU time, s | 71, 63, 63 | 75, 61, 64 | |

The saved commit is within the noise, and **p99 is higher in all six pairs**. I did not find why. On a shared machine, `zones-no-faults.yaml` with and without this entry's three changes had a p99 of 283 and 282 ms
against 305 and 309, which points to another change or to the host. With seed 5502 and faults, one closure was not clear when the run ended, 1 s after the last close. The simulator does not repeat that.

`09623a01` then ran against `505b35e0` in the same way, with the seeds 5511 to 5513, steal up to 3% and no violation:

| Clearance | Before | After | Target |
|---|---|---|---|
| 18 s of `zones-robots-off.yaml` | 89 / 194, 84 / 175, 83 / 198 | 81 / 172, 76 / 186, 77 / 182 | 85 / 170: p50 met, p99 missed |
| 20 s of `site-zones.yaml`, p50 | 439, 446, 447 | 318, 252, 219 | None without lookahead |
| Its CPU time of gateways and devices, s | 60 to 61; 90 to 92 | 68 to 70; 104 to 107 | |

The higher p99 did not recur there. Zones that are clear sooner also reopen sooner: `site-zones.yaml` had 17 to 36% more closed periods, which probably explains its CPU time.
Its p50 is far above the simulator's 98 ms, which I did not trace.

## What stands in the way

**The radio of the lookahead scenarios is full.** A patch of 4 MiB goes to the 50 robots that list a zone, every 10 s: 168 Mbit/s of 300, beside the updates and the states. Simulated:

| `zones-lookahead.yaml` | Longest patch, s | Clearance |
|---|---|---|
| All 60 s | 20.6 | 50 / 97 |
| 22 s | 15.9 | 54 / 102 |
| One patch | 12.6 | 48 / 87 |
| 22 s without doors | 10.2 | |
| 22 s with a radio of 600 Mbit/s | 8.3 | 46 / 67 |

Even without doors a patch outlasts its period, so the backlog grows. Its limit stayed at 30 s until [a later review](../reviews/release-changed-checks.md#late-patches-without-a-fault): a faster patch needs a longer queue in front of the closures. The same queue is
most of what separates the simulated p99 from 80 ms. Real processes add about 20 ms at p50: 3 ms for each commit, and the rest in the delivery, which I did not divide further.

**Without lookahead, latency costs device CPU.** Each door needs a sync of all 375 robots, and 22 states a second are the price of a spacing of 40 ms. A longer spacing [adds to every wait](zone-state-speed.md).
Only a confirmation without a sync would reduce both.

## Robots that report their own positions

A profile of 1,900 HTTP reports a second showed that a follower spends half of its 0.32 cores in the HTTP server. Merging requests behind it could
not reach a tenth of a core, so I did not build that. A robot now reports over the link that it has anyway, and its relay sends one batch every 100 ms. Each report keeps its own ticket.

Real processes on a shared machine, under a profiler, one run of 12 s each: 3 gateways, 1,900 connected robots, and 10 doors. No run had a flicker.

| Feed | Cores of the leader, and of a follower | Beyond one batch | Report, p50 |
|---|---|---|---|
| One batch a second | 0.36, 0.30 | | 32 ms |
| One HTTP request for each robot | 0.69, 0.54 | 0.33, 0.24 | 39 ms |
| **Over the link** | 0.51, 0.40 | 0.15, 0.10 | 80 ms |

**The tenth of a core is met only on a follower.** About a third of the rest is the kernel's sending of datagrams, and on the leader a fifth is the evaluation of zones, which visits every robot.

My first version took reports from the start that waits for the key. A copy on a workbench could then have moved the position of its original, which still had a permit.
Only the holder reports now, once no former start can move (`TestCopyOfAKeyCannotMoveItsOriginal`).
