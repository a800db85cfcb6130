# Simulations after numbered histories

## Problem

After histories, holds, tickets, the key lock and cursors had landed, two system tests, three planted defects and
two of 1,000 random runs failed. For each we had to decide whether the product or its check was wrong.

## Two system tests waited for an operator

`TestSummaryCopyThatMissedAnExpiryDoesNotKeepARobotUnready` ended with a robot that never became ready. Our first guess
was a regression in epochs or relay messages, and it was wrong. Like `TestAcceptedMessageSurvivesPowerLossAndALostMachine/both`,
it restarts all voters with one empty disk, which by design needs `sites recover`.

## `history_lost` after a recovery with every voter (seed 50197)

A power cut destroyed one of three disks. The recovery failed three messages whose remote zone was still unresolved.

| Option | Consequence |
|---|---|
| Trust a majority of original disks, and void nothing | One disk may be rolled back without any sign. With one empty and one old disk, a committed freeze of targets is lost, and a device that was no target confirms the message. That is a wrong receipt. |
| Keep voiding unless every disk is original | The sender must publish such a message again. |

We kept the product. `docs/promises.md` had said that such a recovery "loses nothing", and now names this cost.

## A clone beside an outage (seeds 50438, 7100979, 7101833)

All three runs have one shape. A clone of an unbound key starts, and the ledger fails 1.1 to 2.1 s later, before it can
list the duplicate. Within 1.4 s of its return the original is paused. The clone then gets the key, and clears a zone
at least 3.7 s after that pause began. A new timeline cannot date earlier sightings, so detection starts again.

This is the documented limit of an unbound key (K2): the original has no lease, but it lacks the closure.
The checker already postponed the detection time over an outage. It did not postpone the window in which it looked for
the original's silence. Another option was to list a duplicate on undated sightings. Then every restart just before
a power cut would need an operator, and a clone of a silent original would still pass.

## Two planted defects were masked

"A majority suffices for a cold start" and "restarted voter votes at once" lost messages through an empty disk.
Such a voter now exchanges no Raft message until it has found a leader, so neither defect did any harm with a wipe.
An old disk still exposes both. Our first variants did not, because the simulator's `rollback` restores an empty disk
in the first 3 s of a run. With their faults 1 s later, 2 of 2 and 5 of 20 seeds break a promise.

## The operator of real processes

`lab run` recovered a site, but left it held. The recovery now calls `Driver.ResumeSite`, as the simulator's does.
Merging and widening a timeline had dropped its recoveries, so the checker would not have seen them.

## Random runs

| Commit | Seeds | Runs | Failed |
|---|---|---|---|
| `afeb8347` | 7100000 to 7104499 | 4,500 | 5 |
| `457e2a0c` | 7104500 to 7106499 | 2,000 | 0 |

| Seed | Violation | State |
|---|---|---|
| 7100979 | False clearance: a clone beside an outage | Passes with the changed checker (`166c1000`) |
| 7101833 | The same | With the changed checker one P5 delay remains: a gateway confirmed after 2.298 s |
| 7100988 | P5: a zone was not clear after 2.4 s | Not traced |
| 7101950 | P5: a gateway confirmed after 3.117 s, of which 0.704 s were forced | Not traced |
| 7102579 | P5: a robot confirmed after 2.536 s, of which 0.486 s were forced | Not traced |

Seeds 50197 and 50438 pass with the changed checker. Without the cause `history_lost` in its input, 50197 still has its 11 violations.

## Changed checks

| Check | Change | What covers its fault |
|---|---|---|
| `TestAcceptedMessageSurvivesPowerLossAndALostMachine/both` | Waits 10 s and recovers the site | The same assertions |
| `TestSummaryCopyThatMissedAnExpiryDoesNotKeepARobotUnready` | Recovers and resumes before the robot starts | The same assertions. It still shows batch10-6. |
| Checker, `wrong_outcome` and `early_expiry` | **Looser:** a message for a zone of another site may fail with `history_lost` if its own site was recovered after its first attempt. **Stricter:** that cause is otherwise a violation. | `TestOnlyARecoveryOfItsSiteFailsAMessageWithHistoryLost` |
| Checker, `hasUndetectableClone` | **Looser:** if an outage overlaps a clone's first 4 s, the original's silence may begin later, but before the detection time. A zone's clearance still requires that the original has no lease. | Three new cases of `TestZoneRules`, and the planted defects of `clones.yaml` |
| Load driver | The drain waits for a resume. A failed change of settings is repeated after 100 ms instead of 50 ms. | `TestOperatorRecoversAndResumesASiteThatLostADiskInAnOutage` |
| `TestOperatorRecoversASiteWhoseGatewaysAreWiped` | Calls `WatchSite` itself | The same assertion, and the count of recoveries |
| Planted defect "double handoff" | New anchor | The same scenario and rule |
| The two masked defects | Run `cold-start-rollback.yaml` and `voters-rollback.yaml` | The same rule and seeds. The unmodified product also still runs both scenarios with a wipe. |

## 10,000 runs at `7db17a5c`

Seeds 8100000 to 8109999, with the two exemptions above. 8 runs failed, and none was traced.

- P5: 8100286, 8104609, 8105913 and 8106231 delay a large payload. 8103389, 8106527 and 8107233 delay a clearance.
- P6 `lost_payload`: 8106135. All voters lose power and one its disk, 0.5 s after a patch for another site's zone. Two healthy targets end as `expired`.
  A recovery expires messages whose targets were frozen late, which may be the cause.
