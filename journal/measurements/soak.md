# The soak's three misses

## Problem

The [second soak](../reviews/release-check.md) missed three limits. One was a wipe in the busiest zone ([catch-up.md](../decisions/catch-up.md#committed-messages-go-last)).
Of the other two, one was a fault in the product and **one was a wrong check, which was replaced**. No limit, seed or workload changed.

The runs here are simulated with `--tick 1ms`, and a temporary patch sampled the simulated disks each second. *Small* is `soak.yaml` with
90 robots, 20 scanners and about a quarter of the small messages: 5 minutes on one core, against 25 on two.

## A robot's largest disk use: a fault

The first guess was one unlucky patch. But the samples had plateaus of exactly 10 minutes, up to 16 MB: the lifetime of a payload without a
reference. A robot kept the part of a patch that had expired while it was away, and after a restart the extents of committed patches
whose message record was already gone. Such payloads are now deleted 10 s after an Attach, if the link is idle and the relay has not offered them.

A returning robot also fetched up to 8 patches of one sender at once, although they are delivered in order. It now opens one second's worth, or one.

| Time average of the largest disk, MB, in the two windows | Small, seed 2 | Small, seeds 3 to 5 | Full size |
|---|---|---|---|
| Before | 6.3, 7.5 | | 6.5, 10.5 (real processes, 30 samples) |
| Abandoned payloads are deleted | 4.1, 4.3 | 3.6 to 3.9 | |
| Also large payloads in order | | 3.5 to 3.8 | 4.8, 4.5 |

What remains is a segment plus the patch in transit. A sample every 20 s was in phase with the patches (10 s) and the faults (20 s): on
the same 7 small runs the ratio was 0.74 to 1.16 with those samples, and 0.93 to 1.05 with one every 3 s. The lab now takes 200 per
window, at 32 ms of CPU each for 633 processes.

| Planted leak, small, seed 3 | Every 20 s | Every 3 s |
|---|---|---|
| Every second record is never released | 1.57 | 1.54: fails |
| Every eighth | 1.23 | 1.198: passes. Each restart of a robot frees its leak. |

## Closure p99: a wrong check

A gateway's fault delays 20 to 80 closures, evenly by up to 1 s. A window has 10 such faults and 42,000 closures, so about 1% are
delayed, and the p99 lies where the distribution jumps from 0.1 s to that range. It says whether the share was 1.0% or 1.2%.

| Ratio of the last window to the first | Small, 6 runs | Full size, two commits |
|---|---|---|
| p99 of all closures (the old check) | 0.59 to 3.83 | 1.16, 1.40 |
| **p99 of those more than 2 s from a relay's fault** | 0.99 to 1.02 | 0.95, 0.96 |
| **Mean of the others** | 0.83 to 1.15 | 1.04, 1.06 |
| p99 of the others | 0.79 to 1.22 | 1.00, 1.00 |
| Median over the faults of the longest closure | 0.79 to 1.22 | 0.96, 0.98 |

Nothing degrades with time. In the run with 1.40, the 10 minutes from minute 0, 5, 10, 15 and 20 have 542, 424, 428, 571 and 500 closures
above 230 ms, and the check happens to compare the second with the last.

`max_growth` now applies to the two bold rows, which together cover every closure, and still to the p50. The old figure is reported without
a limit. The median was the first choice. The review rejected it, because it ignores the length of a disturbance and any one kind of fault.
It also missed a planted slowdown of the polls (1.12) that the mean showed (1.45).

| Planted slowdown | Without it | With it |
|---|---|---|
| The sync of 3% of the messages waits 1.5 ms more each minute (small): undisturbed p99 | 0.99 | 1.29: fails |
| A silent relay is detected 250 ms later in the second window (375 robots, closures only, 250 s): disturbed mean | 1.08 | 1.28: fails |

The mean includes the quiet seconds of each fault, so it reacts less on a site where a failover touches few closures. After a later change to the
failover, the slower polls gave only 1.03 on the small site, against 0.94, and the old figure 1.72 against 1.01.

## Result

`kernwick lab sim scenarios/targets/soak.yaml --tick 1ms` passes with all of this: no violation in 16.7 million deliveries, a longest healthy delay of
2,167 ms, and no limited figure above 1.06. The simulator does not measure memory. The slowest case is a return from isolation in the
busiest zone: of 171 such returns in 18 runs of that zone, the median was 1,591 ms and the longest 2,329 ms.

## On real processes

| | 9fe3b26, on 16 cores of a shared machine | 048c96b, on 32 cores |
|---|---|---|
| Verdict | Passed | **Failed** two limits |
| Violations, of 16.7 million deliveries | 0 | 0 |
| Memory and disk, largest factor | 1.03 | 1.08 |
| Undisturbed closure p99 | 139, then 100 ms | 339, then 254 ms |
| Disturbed closure mean | 95, then 103 ms | 95, then **257 ms** |
| Overall closure p99, without a limit | 269, then 351 ms | 659, then 1,046 ms |
| Longest healthy delay (limit 2.5 s) | 2.46 s | **3.15 s** |

Other jobs disturbed the first window of the first run, which could hide a growth. The second run has two causes:

- From second 1,195 to 1,275 the hypervisor withheld 19 to 41% of the processors. A gateway's isolation fell into that time, and closures took up to 3.06 s.
- **Without any steal**, a robot of the busiest zone had been throttled to 256 Kbit/s for 18 s. Messages published 2 s after the end of that fault waited 3.15 s. This is open.

The simulator reproduces the second: `catch-up.yaml` for 70 s, with `{at: 3s, for: 18s, every: 22s, action: throttle, rate: 256Kbit, select: {class: robot, fraction: 0.3}}` as its only fault.
Seed 3 gives 2.8 s. The worst of seeds 1 to 6 at 9afd4ea is 1.5 s, so it is probably a regression from the failover on a long round trip.
In the trace, the robot leaves its primary 0.7 s after the throttle ends. That relay still has about 20 KB of stream data to repair, at the standby's rate of 9.8 KB/s, and cannot confirm its
smaller window until then. The successor therefore has at most 10.7 KB for 3.2 s. Not built: a larger rate for a former primary until it confirms, or closing its link after about 1 s.

At `6ac1ff5` the run reached its end on 16 cores, with the data in memory, and **failed**. The hypervisor withheld 23% of the processors on average, and up to 45% in the last minutes.

- The checker counted 12,821 misses of P5 in 16.7 million deliveries. The longest healthy delay was 46 s, and 67 s for a patch. The site recovered after each period of steal, accepted every publish, and left nothing pending.
- Memory and disk grew by a factor of at most 1.12. The checker found no false receipt, loss or disorder.
- Two closures required a robot that had left their zone 2 to 4 s earlier, just after three elections. The audit log shows that both moves were committed.
  A contradicted position has that effect, so this is probably [t-history-5](../bugs/t-history-5-sequence-ignored.md); the log does not record contradictions.

## Release 0.4.0

Both runs had 16 cores of a shared machine and their data in memory. **Both failed.** Neither had a false receipt, a loss, a disorder or a pending delivery.

| | `72af9b29` | `32782d44` | Limit |
|---|---|---|---|
| CPU load of the machine; steal | 0.78; 6% | 0.61; 9% | |
| Misses of P5, in 16.7 million deliveries | **150** | **1**: a patch, by 61 ms | 0 |
| Longest healthy delay, s | **4.21** | 2.32 | 2.5 |
| Undisturbed closure p99, ms | 405, then 460 | 110, then **251** | A factor of 1.2 |
| Disturbed closure mean, ms | 143, then **192** | 65, then **92** | The same |
| Disturbed closure p99, ms | 564, then **1,565** | 270, then **524** | The same |
| Largest robot's memory, MB | 10.1, then 11.7 | 9.6, then **12.3** | The same |
| Any other growth of memory or disk use | At most 1.12 | At most 1.15 | The same |

The second run's windows are not comparable: random simulations saturated the other 16 cores during the last one. That was a mistake of planning, and may explain the growth of latency, but no run shows that it does.
The growth of the largest robot is not traced. The robots' mean grew by 4% in both runs. The scenario needs a run on an idle machine.
