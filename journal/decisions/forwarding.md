# Sites forward large payloads

All figures are simulated, with `--tick 1ms`.

## Problem

Each site pulled a payload from the origin's leader. 4 MiB to 15 sites with uplinks of 20 Mbit/s took 26 s, during which the origin's uplink was full and 14 others were idle.
60 sites need at least 99 s that way.

One copy takes 1.8 s on such an uplink, and 4.1 s to a robot ([bulk pacing](bulk-pacing.md)). The two overlap if the bytes arrive in order at 10 Mbit/s or more. So the limit is about 4.4 s.

## Options

| Option | Judgment |
|---|---|
| A tree computed from the message's target sites | Every record would need that list, a payload that is fetched by digest has none, and a dead site would start as a parent. Not built. |
| Stripes: each site gets a part and sends it to all others | 3,540 links for 60 sites, and no robot could start before the slowest stripe. Not built. |
| A swarm, with availability maps and several sources for each site | Adapts to slow sites without a rule, but loses the order, and the origin cannot tell when its uplink has room. Not built. |
| **The origin refers each later pull to an earlier puller** | Only a site that asks is a member, so no other gets the payload. The first two pulls, and so every message to one site, take no further round trip. |

| `scenarios/targets/fleet-patch-60.yaml` | Longest delay |
|---|---|
| A chain (1 child) | 14.4 s |
| **2 children** | 5.2 s |
| 3 children | 7.3 s |

The chain also ran with the repair rules, which were not tuned for it.

## Repair

Members report five times a second, and the origin moves those below a third of the best rate. What failed on the way:

| Attempt | Result |
|---|---|
| A slow member goes wherever it can expect twice its rate | Slow sites gathered at the origin and starved the fast ones. With 6 slow sites of 11, the others took over 7 s. Now one at a time tries the origin, after it has tried a leaf. |
| The rate of the one payload | Concurrent pulls take turns, so waiting ones looked slow: 8 payloads of 1 MiB took over 12 s. With the sum over all payloads they take 7.6 s, of which 7.1 s are transmission. |
| Any gateway of a site may forward | When one gateway of a slow site stalled, the other two asked too, and became parents before they were measured. |
| A rate counts after 5 round trips and 400 ms | Slow start had not ended, and 22 of 59 healthy sites were moved. It now takes 10 round trips. |
| A forwarder skips to the offset that a new child asks for, as it does for a device | That left a hole until the end, at which its own robots waited. With the early moves, 60 sites took 8.0 to 9.9 s. |
| Every pull from another site reports its progress | 30 pulls of one site took a tenth of a WAN of 1 Mbit/s. Reports now start with the first referral to a member. |
| A pull leaves its tree after 3 s without a byte | A congestion of the origin stalls all members, whose direct pulls then sustain it ([deltas](deltas.md#what-failed)). It now takes 30 s. |
| A link between two members may use a tunnel | It loaded the origin's uplink, through which it went. It now counts as unusable, and after two such parents a member uses the origin. |

A pure tree would have been a regression for an origin with a fast uplink and sites with slow ones, which is a usual WAN. The trials at the origin exist for that.

`lab/systemtest/forwarding_test.go` sends 4 MiB to the gateways of 12 sites:

| Case | Until all healthy sites have it |
|---|---|
| The busiest forwarder is killed or paused after 1 s | 4.7 s |
| Its gateways are throttled to 2 Mbit/s instead | 4.8 s |
| 6 sites are throttled from the start | 5.1 s |
| The origin's leader is killed after 1 s | 4.8 s |
| The origin has 200 Mbit/s, and the others send each other 1 Mbit/s | 4.1 s |
| The same, and they cannot reach each other | 3.5 s |

Two copies take 3.6 s, so a fault costs the other sites about 1 s. In the last two cases the origin alone needs 2 s: that is the price of trying the tree first.

With 60 sites, three patches within 10 s take at most 7.7 s each.

## Closures

`fleet-patch-15.yaml` with 40 remote closures a second, the patch at 1 s and a duration of 5 s. Seeds 1 to 3.

| | Patch, s | Closure p50, ms | p99, ms |
|---|---|---|---|
| No patch | | 138, 139, 138 | 146, 144, 157 |
| Before | 28.1, 25.2, 25.6 | 138, 138, 139 | 278, 307, 368 |
| **Forwarding** | 6.1, 6.1, 6.0 | 164, 156, 165 | 264, 248, 288 |
| The origin paces at a fixed 80% of its uplink | 6.1, 6.1, 6.0 | 141, 145, 142 | 232, 232, 226 |
| No allowance for jitter in the delay window between sites | 6.1, 6.1, 6.1 | 143, 146, 143 | 200, 191, 183 |
| And a target of 2 ms instead of 5 | 9.8, 10.0, 11.0 | 139, 139, 139 | 168, 159, 175 |
| An allowance of the mean difference between consecutive samples | 6.1, 6.1, 6.3 | 151, 152, 142 | 208, 231, 180 |

The first two rows are of an earlier commit. On the later one, the p99 without a patch is 145, 194 and 210 ms: about 1% of the closures lose a packet.
Robots that get closures take bulk data at 58% of their rate, which explains the 6.1 s.

Forwarding raised the median, also with gateways as the only targets, so the cause is the queues of the uplinks. A closure crosses them four times.
The window's target included twice the variation of the round trip, which that queue itself causes.

Nothing knows an uplink's rate, so fixed pacing is only a bound. No allowance at all starves a path with jitter:

| Jitter of each gateway | Patch, s: twice the variation | No allowance | Consecutive samples |
|---|---|---|---|
| 5 ms | 6.5, 6.5, 6.6 | 14.4, 10.0, 11.5 | 6.6, 7.1, 6.9 |
| 10 ms | 7.8, 7.2, 7.6 | | 10.8, 8.3, 7.6 |

The last variant passed every test at first. After a rebase, two flows on one uplink divided it 1 to 3 with it, and evenly without it. The origin then
moved healthy sites, and `TestTargetSitesForwardALargePayloadAndNoOtherSiteGetsIt` missed its 5 s. So none of the variants is in the code.

The tail of closures is 14 to 80 ms shorter than before, and lasts 5 s instead of 25. Their median is 17 to 27 ms longer meanwhile.
Fixed pacing shows that about 20 ms of that can go, given a configured or measured rate of the uplink.

## What stands in the way

- The robot's link: 4.1 of 5.2 s.
- Two flows on one uplink can divide it as unequally as 1 to 3, because a link that opens behind a queue takes that for its path.
- The leaves' uplinks stay idle, so a stream of payloads gets half of an uplink. Two trees with disjoint inner members would double that.
