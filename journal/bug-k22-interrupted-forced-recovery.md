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

## An attempt for orderly restarts, undone

A model review noted that the argument does not cover an orderly restart. In the attempt, a voter that stops sent its last position. A peer that had kept running, with a log that was no worse,
then coordinated a cold start with the restarted voter alone. Reviving the old run was rejected, because membership changes rely on its end.

It passed 1,000 random seeds, but a model tester of the recovery fixes lost a confirmed closure on real processes with only one empty disk. Both peers had got the position.
One resumed with the restarted voter and committed. Later the other resumed on the same position, with a further run of that voter on an empty disk.
A stopped ledger is less harmful, so the change was undone. A further attempt could address the position to only one peer, and would then help only if that peer stays up.
