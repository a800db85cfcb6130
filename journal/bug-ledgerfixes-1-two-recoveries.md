# The survivor of an earlier recovery replaced the running ledger

A model tester of start-up and recovery ran `sites recover` on one voter, and, while that one was off, on another. When the first returned, the second discarded its log and a confirmed closure.
On real processes the closure was lost in all 12 variants that were tried.

**Cause.** Both recoveries have generation 1. `deferToGrownGroup` took any longer log of its generation for proof that its own disk was old.

**Fix.**

- After a forced recovery, a sole voter yields only to a voter of the roster. One that is running also requires that the roster has several.
- A sole survivor whose log is older than the known roster needs that roster's voters for a cold start.
- If both histories ran at once, one must lose. The winner ignored every epoch before its last loss, so the loser's closures vanished with the zone open, also in [K8](bug-k8-forced-recovery-forks.md).
  A voter now reports the age of the last command of a history that has ended. The ledger declares a loss again if that command followed its last declaration.

Generations from the wall clock were rejected: their 15 bits hold only days. So was a declaration for every returning voter, which would close all zones after an ordinary recovery.

**Cost.** A former voter with an uncommitted tail, or with a wall clock that is behind, can close the zones needlessly.

**Open.** The end of a fork goes undeclared if a wall clock jumps by more than the fork lasted.

**Tests.** `TestSurvivorOfAnEarlierRecoveryDoesNotReplaceTheRunningLedger`, `TestSurvivorOfMoreRecoveriesDoesNotReplaceTheRunningLedger`, `TestTwoRunningRecoveriesCloseTheZonesOnceTheyMeet`,
`TestClosureOfAForkClosesTheZonesOnceTheForkEnds`, `TestVotersThatWereOffDuringARecoveryCloseNoZone`.

## A survivor of more recoveries

A returning survivor still won if it was recovered more often, or if both had restarted and its roster was newer. Generations and roster versions only count recoveries.

**Fix.** The state lists the epochs of its forced recoveries, under the [revised rules](revised-rules.md). A recovered voter sends that list, and the ages of its last recovery and command,
before each consensus message to a node that is not its voter. If each side has a recovery that the other lacks, [one prevails](../docs/internals/ledger.md#two-histories). It drops the other's messages, and the other begins no cold start.

Refusing alone does not suffice: relays have adopted the other roster, whose voters exclude the prevailing ones after their next restart. So the prevailing history forces a recovery with all its voters,
which gives it the higher generation and roster.

**Rejected.** "The running one always wins": after a power cut, an outdated survivor that boots 2 s earlier would replace the current history. Generations from the wall clock: one wrong clock would decide.

**Cost.** One more sync at each recovery, and at each start after one. The site stops for an election, and `recovery` closes every zone, as it did before.

**Open.** A survivor that reaches no gateway in its first 2 s resumes, and so does a history of several voters that return together, at once. Both histories then run, and the one with more recoveries wins.
The two never meet if one has removed the other's gateways.

**Tests.** `TestHistoryWhoseLossWasAcceptedNeverReturns` (7 of its 18 cases fail without the fix), `TestEarlierSurvivorContinuesOnlyIfItHasRunForAMinute`.
`TestSurvivorThatStartsCutOffDoesNotReplaceTheRunningLedger` is an expected failure.
