# The period of a loss began after the lost events

A model tester of the operator's tools exported the audit log for the time of a lost release, and got nothing, with exit code 0.

**Cause.** [The period](procedures-5-filtered-loss.md) began at the last command before the last resumption. A deposed leader can stamp that command after the lost ones,
and the witness can arrive only after a further cold start.

**Fix.** A leader whose last quorum is older than its lease puts that age into the command, and the period begins that much earlier.
The ledger also keeps its last 64 resumptions, and takes the one that ended the witnessed epoch. A lost roster names no epoch, so on that evidence it still takes the last.

**Cost.** Up to about 1 KiB in a snapshot.

**Tests.** `TestLossBeginsBeforeTheUncommittedTailOfAPausedLeader`, `TestLossBeginsAtTheColdStartThatEndedTheWitnessedEpoch`.
