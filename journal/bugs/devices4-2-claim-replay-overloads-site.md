# The replay of claims overloaded an idle site

A model tester of the devices found it. With 150 to 300 robots and over 1,000 retained messages, of which every other one was refused, closures took 4 to 15 s, robots became stale and leaders changed. That lasted after publishing had stopped.

**Cause.** Every 2 s, a relay repeated up to 2,048 claims of each device and sender in one turn, and 1,024 more for each closed session and each neighbor's copy. A failover added to those.

**Fix.** Only the last 12 claims of a device and sender are repeated at once. All others share a budget for each tick. A pass takes the same range from every device, so equal claims still merge.
One pass restarts at the newest claims every 2 s and at each change of the path. Another never restarts, so repeated failovers cannot starve old claims. No claim is deleted earlier than before.

Claims of retained messages no longer count against a session's limit for claims without messages. Otherwise the purged runs that each link repeats could have closed it again and again.

**Cost.** An old claim that was lost, as in a WAN cut, arrives later. A gateway's pass covers at most 640 claims/s of one device and sender, and all passes about 80,000 claims/s. Other relays cover half of that.

| Idle site with 200 robots and 4,000 messages, on a busy machine | Before | After |
|---|---|---|
| CPU of a gateway, in cores | 0.39 to 0.52 | 0.12 to 0.15 |
| Slowest closure | 2.61 s | 0.05 s |
| Leader changes in 30 s | 1 | 0 |

**Tests.** `TestReplayIsBoundedPerTickAndReachesEveryClaim` (200,000 claims in one tick without the fix), `TestPathChangeReplaysTheNewestClaimsFirst`, `TestRetainedClaimsDoNotUseTheLimitOfUnmatchedOnes`.
