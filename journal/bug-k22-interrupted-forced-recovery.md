# An interrupted forced recovery left the ledger down

Known from the design of [consensus](consensus.md). The ledger stayed down even after every voter had returned, and the random simulation repeated the recovery for it.

**Cause.** The promises had raised the generation, and no cold start resumed a log of an older one.

**Fix.** Once every voter of those logs and of the newest roster takes part, and none has a log of the new generation, a cold start resumes the best log in that generation.
It first waits for the 10 s that a running recovery may take. A first version refused if any log was empty; 9 of 600 random seeds then never resumed.

**Cost.** None measured.

**Open.** Two of three voters still stop if one of them has restarted while the third is down, and a cold start waits for every voter.
The two cannot tell this from the case in which the restarted voter has an old disk, and had committed further entries with the third under another leader.
Resuming would lose those, so both cases wait. `TestRolledBackVoterDoesNotElectALaggingPeer` and `TestRestartedVoterDoesNotFormAMajorityWithADeposedLeader` play the second.

**Tests.** `TestInterruptedForcedRecoveryResumesOnceEveryVoterRuns`, and `TestRandomFaults` without the repetition.

## After a model review

**The argument does not cover an orderly restart, which is fixed for three voters.** A voter that stops sends its last position. If a peer has kept running and its log is no worse, it has every committed entry,
and coordinates a cold start with the restarted voter, on any disk. Reviving the old run was rejected, because membership changes rely on its end.

**Cost.** That is a cold start, 2 s after the restart, so positions lapse. The ledger still stops after a crash, if the message is lost, if the peer lags, or with five voters.

**Tests.** `TestOrderlyRestartDuringAnOutageResumesTheHistory`, `TestDepartureDoesNotLetALaggingVoterResume`, and `TestRandomFaultsWithOrderlyRestarts`, which passes 1,000 seeds.
