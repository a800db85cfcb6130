# The survivor of an earlier recovery replaced the running ledger

A model tester of start-up and recovery ran `sites recover` on one voter, and, while that one was off, on another. When the first returned, the second discarded its log and a confirmed closure.
On real processes the closure was lost in all 12 variants that were tried.

**Cause.** Both recoveries have generation 1. `deferToGrownGroup` took any longer log of its generation for proof that its own disk was old.

**Fix.**

- After a forced recovery, a sole voter yields only to a voter of the roster. One that is running also requires that the roster has several.
- A sole survivor whose log is older than the known roster needs that roster's voters for a cold start.
- If both histories ran at once, one must lose. The winner ignored every epoch before its last loss, so the loser's closures vanished with the zone open, also in [K8](k8-forced-recovery-forks.md).
  A voter now reports the age of the last command of a history that has ended. The ledger declares a loss again if that command followed its last declaration.

Generations from the wall clock were rejected: their 15 bits hold only days. So was a declaration for every returning voter, which would close all zones after an ordinary recovery.

**Cost.** A former voter with an uncommitted tail, or with a wall clock that is behind, can close the zones needlessly.

**Open.** The end of a fork goes undeclared if a wall clock jumps by more than the fork lasted.

**Tests.** `TestSurvivorOfAnEarlierRecoveryDoesNotReplaceTheRunningLedger`, `TestSurvivorOfMoreRecoveriesDoesNotReplaceTheRunningLedger`, `TestTwoRunningRecoveriesCloseTheZonesOnceTheyMeet`,
`TestClosureOfAForkClosesTheZonesOnceTheForkEnds`, `TestVotersThatWereOffDuringARecoveryCloseNoZone`.

## A survivor of more recoveries

A returning survivor still won if it was recovered more often, or if both had restarted and its roster was newer. Generations and roster versions only count recoveries.

**Fix.** The state lists the epochs of its forced recoveries, under the [revised rules](../decisions/revised-rules.md). A recovered voter sends that list, and the ages of its last recovery and command,
before each consensus message to a node that is not its voter. If each side has a recovery that the other lacks, [one prevails](../../docs/internals/ledger.md#two-histories). It drops the other's messages, and the other begins no cold start.

Refusing alone does not suffice: relays have adopted the other roster, whose voters exclude the prevailing ones after their next restart. So the prevailing history forces a recovery with all its voters,
which gives it the higher generation and roster.

**Rejected.** "The running one always wins": after a power cut, an outdated survivor that boots 2 s earlier would replace the current history. Generations from the wall clock: one wrong clock would decide.

**Cost.** One more sync at each recovery, and at each start after one. The site stops for an election, and `recovery` closes every zone, as it did before.

**Tests.** `TestHistoryWhoseLossWasAcceptedNeverReturns` (7 of its 18 cases fail without the fix), `TestEarlierSurvivorContinuesOnlyIfItHasRunForAMinute`.

## Both histories run

A survivor that reached no gateway in its first 2 s resumed, and then won if it had more recoveries. It must resume, since it cannot tell this from a power cut. The choice of the winner was wrong.

**Fix.** The later recovery prevails, since it is the operator's latest statement. The loser's voters end their runs at once, because the winner cannot supersede them while it lacks a voter.

A first version let the later recovery win even after it had long been off, whenever the other history restarted. It now loses that right once the other has had a command 1 min after its last one, and a
history that prevails only by its uptime records that with a recovery. `TestLaterRecoveryThatHasLongStoppedDoesNotReturnAtARestart` failed with the first version.

**Cost.** That recovery closes every zone.

**Tests.** `TestSurvivorThatStartsCutOffDoesNotReplaceTheRunningLedger` (18 of its 24 cases fail without the fix), `TestVotersOfAnEarlierRecoveryThatReturnTogetherDoNotReplaceTheRunningLedger`.

## What remains, and why

A cut-off survivor has the same files and hears the same silence whether or not another voter was recovered meanwhile. Refusing in both cases would leave every recovered site down after its next restart.
So both histories can accept messages under the same sequences of a sender, and keeping both would break P4's order. The loser's messages are lost, and the loss is declared.
The loser can be the one in use, if the earlier survivor was put back into service and the later one then starts cut off. Histories that have removed each other's gateways never meet, since a removed key must have no access.

## Model review

**The proof holds.** A survivor that is cut off must resume as after a power cut, and two messages with one sequence cannot both keep their order.
The reviewing model did not write the argument, and ran nothing for it.

## Status

Fixed for the survivor of an earlier recovery. Proved for the loss of one of two running histories. Fixes left to try: none known.
