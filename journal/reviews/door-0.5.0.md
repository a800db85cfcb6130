# Model review of permits, leases and clearance

A model that wrote none of [the change](../decisions/ended-permits.md) tested it on real processes, fixed [two false clearances](../bugs/tdoor-01-lease-after-a-refusal.md), and read the changed checks.

## What held

| Test | Result |
|---|---|
| Random kills, pauses, partitions, cold starts, immobilizations and late refusals. The robots were of this release and all four earlier ones, and C leaves, with and without `zone_state`. | 5 runs of 150 s, the last two with the first fix: 190 steps of faults and 4,941 clear answers. No robot had a permit that contradicts one, and none stayed without a lease. |
| A robot with a permit of 40 s is cut off. It keeps its limit, loses it, is removed, is parked, or is replaced by a start with a shorter one. A cold start or an upgrade from 0.4.0 follows. | In all 10 cases the zone was clear only after the permit. So it was in three cases with a recovery, whose own wait is longer. |
| `ready` of a leaf and of a robot that is a relay | False during an immobilization, and true after its deadline or a cold start. An idle node reported no `problem` in 10 s. |
| `Kernwick-Statement-Age` | Four invalid values got 400. A move within the age stood beside the report. 40 consecutive moves and 20 immobilizations had no false conflict. A ledger of 0.4.0 accepts a forwarded report that has it. |
| A zone state with the key `content_type` | Robots of 0.2.0 to 0.4.0 and the C leaf stay current. Released nodes still show one type for equal bytes. |
| `kernwick demo` and the quick start | Both exit with 0 |
| The six new tests for record-08, tclients-11 and `reports_position` in a transfer | Each fails when its fix is reverted |

## Changed checks

None had to be restored.

| Check | Verdict |
|---|---|
| `TestLongerLimitIsNotSentToASuspendedRobotAndTakesBackNoClearance` | Same fault. It asserts the new rule, and also the state that was sent. |
| The first door model lengthens no limit of a blocked robot, and lacks one planted defect | Narrower, but the rule that it checked is replaced, and the second model has those steps |
| The tests of package `permit` | The property is stricter: it also changes the limits |
| The test cluster registers `HasStatusLimit` | As strict. Another test has the longer wait. |
| `TestFormerLeaseLastsForTheLongestMaxStalenessAlsoInASnapshot` applies one more command | Same fault and exact value |
| `TestBareNameOfATransferredRobotIsAmbiguous` waits for its clearance | Needed by the rule. Its subject is the name. |
| `TestZoneDeclaredAfterItsClosureCanBecomeClear`; the state-gap test, which is no longer an expected failure | Stricter |
| New anchors in `lab/mutation` | Each plants the same defect |
| The import tests ignore `Lacking`, `OverdueAt`, `LongerLimitAt`, `ShorterLimit`, `IsAmbiguous` and `HasStatusLimit` (not listed by the author) | Each is computed again, or its loss lengthens a wait. The reviewer's own fix adds `OverdueMark` and `OutageMark`. |
| The inbox's payloads have their zone as the subject | As the ledger sends them |
| The fault check precedes its immobilizations with longer ones | A changed workload, without which the rule would have no case. The drawn statements remain. |

A second model read the reviewer's fix and its two changed checks. The relay's test keeps both former cases and adds two. The import test ignores `OverdueMark`, which each command computes, and `OutageMark`, which the first epoch sets.
It found no needless stop by reading, and reproduced and fixed [a hole at a change of leader](../bugs/tdoor-01-lease-after-a-refusal.md#a-new-leader-dated-the-payload-late).

## Changes of leader on real processes

A third model tested both fixes against 0.4.0, with 11 runs of each on a busy machine, and found no bug. Three gateways served robots with and without `zone_state`, whose decoders accepted a closure's payload, answered after 5 s, or refused it within 3.1 s. Some runs had a lookahead. Each fault came up to 1.5 s after a close.

No permit contradicted a clear answer in 169 closures, of which 70 became clear. On 0.4.0, the refusing robot without `zone_state` had such a permit in 11 of 173 closures, of which 67 became clear.

The table has the mean time for which a healthy robot had no permit in one closure. Each difference is about 0.1 s or less, except in the last row.

| Fault | Closures, 0.5.0 and 0.4.0 | 0.5.0 | 0.4.0 |
|---|---|---|---|
| None, or the leader is killed, hands over or is paused for 2 s | 60, 62 | 0 s | 0 s |
| The leader and a follower restart | 7, 7 | 2.1 s | 2.2 s |
| All voters restart | 6, 6 | 1.9 s | 2.0 s |
| Both followers restart, and then the leader is killed | 10, 12 | 3.2 s | 3.2 s |
| A robot restarts at a hand-over (that robot; no other healthy one stopped) | 10, 10 | 2.6 s | 2.5 s |
| `strace` delays each sync of the gateways by 300 ms | 4, 5 | 1.9 s | 1.9 s |
| The same, with a hand-over | 12, 12 | 3.7 s | 3.7 s |
| The same, and the leader is killed | 60, 59 | 4.0 s | 3.7 s |

In the last row each standard error is 0.14 s, so the runs neither show nor exclude the cost of one more commit. Few closures became clear with slow syncs, so those runs say little about false clearances.
No run used a build with only the first fix, so only the ledger's test shows the hole that the second one closes. Partitions, mixed releases and C leaves were not tested again.

## What remains

- A relay of 0.4.0 does not withhold the lease after a refusal. Until the ledger has committed the refusal or the payload is overdue, a robot can get one there. The upgrade's runbook now has the operator upgrade or block a fallback gateway of another site too (released-relay in the known issues). This was read, not run, and has no test or attempted fix.
- An immobilization that is stated in the 3 to 4 s in which a restarted robot awaits its key ends with the grant, as documented. The door then blocks again, and the operator must repeat it.
