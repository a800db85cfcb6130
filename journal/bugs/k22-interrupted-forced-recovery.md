# An interrupted forced recovery left the ledger down

Known from the design of [consensus](../decisions/consensus.md). The ledger stayed down even after every voter had returned, and the random simulation repeated the recovery for it.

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
A stopped ledger is less harmful, so the change was undone.

## Orderly restarts, with one recipient, undone

In a second attempt, a run sends its position only to the voter that it heard last. No step trusts a disk:

1. The position and the recipient's log are both in the memory of admitted runs. Any two of three hold every committed entry, so a recipient whose log is no worse has them all.
2. The departed run has ended. Each further commit, election or admission thus needs the recipient, and so does an ordinary cold start.
3. The position is void once the recipient restarts, promises to another coordinator, or has an entry that changes the voters.
4. The third voter has no position that it could use: it never got this one, and a later run of the departed node is not in its membership.

It passed 1,000 random seeds, and a model tester's 221 orderly restarts on real processes. But step 2 overlooks a forced recovery, which does not need the recipient.
With that, the tester made one hung voter revive the ended history and lose a confirmed closure. The resumption also expelled the third voter's running process,
so that two voters that never restarted had no quorum. The change was undone. A further attempt needs a position that expires before a recovery can finish, and must keep the third voter.

## Proof

Take the voters A, B and C. A has restarted, B has kept running, and C is silent. The logs of A and B end at entry n.

1. C failed at entry n, and A then crashed and started on its own disk.
2. B was cut off at entry n. A and C committed a closure as entry n+1. C was then cut off, and A started on a snapshot of its volume from entry n.

A reads the same files in both, and B has received the same packets. In the second history only one machine has lost data, so P6 requires that the closure survives, and only C has it.
If A and B resume, they lose it and answer that the zone is open. If they wait, they break P5 in the first history. No protocol keeps both promises while any start may be from an old disk, and a wrong answer is the worse failure.
The same two histories, with B restarting too, cover a cold start without one voter.

The proof does not cover an orderly stop, whose last message tells the two apart. Both attempts above were for that case. A third was not built: its position must expire before a forced recovery can finish,
which takes 3 s, while P3 requires a node to stay down for 3 s. It would also rest the safety of the log on a clock, which may stop.

## Model review

**The proof holds if A's machine has restarted.** It assumes that only the volume outlasts the process. After a crash or an orderly stop of the process alone, a last position in shared memory would be n in the first history and n+1 in the second.
The reviewing model did not write the argument, and ran nothing for it.

## Status

Fixed for a voter that has been down for a minute, which the leader [demotes](../decisions/voter-demotion.md). The rest concerns that minute, and a cold start.
Proved for restarts of machines. Not proved for a restart of the process alone, and two attempts failed for orderly ones. Fixes left to try: keeping a run's term, vote and last position in shared memory, which must also pass the cases that refuted both attempts.
