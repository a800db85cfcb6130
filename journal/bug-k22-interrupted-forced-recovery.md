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

## Model review

A model review that did not write the argument read the code, and ran nothing. The fixes are untested.

**The argument holds after a crash, and for a cold start without one voter,** given that a disk may be old: resuming loses accepted messages in one history, and waiting breaks P5 in the other.

**It does not cover an orderly restart,** as in an upgrade. A voter that stops can first cease to vote, and then send its term and last position to its peers.
A peer that has kept running then knows that the old run committed nothing further. It can accept one new run with that term and log in its place (`consensus/identity.go`, `resumption.go`).
Cost: a new message, and a change of membership without the old quorum, which `TestRandomFaults` must cover. It does not help if the message is lost.
