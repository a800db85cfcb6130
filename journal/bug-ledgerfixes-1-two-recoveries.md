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

**Open.** A returning survivor still wins if it was recovered more often, and can win if both have restarted. The loss is then left to the [witnesses](../docs/internals/ledger.md#lost-history).
The end of a fork goes undeclared if a wall clock jumps by more than the fork lasted.

**Tests.** `TestSurvivorOfAnEarlierRecoveryDoesNotReplaceTheRunningLedger`, `TestSurvivorOfMoreRecoveriesDoesNotReplaceTheRunningLedger` (an expected failure), `TestTwoRunningRecoveriesCloseTheZonesOnceTheyMeet`,
`TestClosureOfAForkClosesTheZonesOnceTheForkEnds`, `TestVotersThatWereOffDuringARecoveryCloseNoZone`.
