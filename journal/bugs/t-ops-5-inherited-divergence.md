# T-OPS-5: a voter that diverged under an earlier release stays diverged

- **Found by:** a model tester of upgrades.
- **Symptom:** a [rejected `set-voters`](operator-1-rejected-set-voters.md) between the first and the second release made one voter diverge, and it wrote a snapshot.
  With every voter on this release, a newly accepted closure message was a 404 once that voter led. `sites` showed no fault.
- **Cause:** the switch to the [revised rules](../decisions/revised-rules.md) migrates each voter's own state. Voters compare their logs, never their states.
- **Workaround:** an upgrade step empties the `data` of each follower in turn, so that all get the leader's snapshot. On real processes the voters then gave the same answer, in one run with each side as the leader.
  What only the other side had applied is lost.
- **Fixes left to try:** none was attempted, since both change the consensus layer or the switch.
  - Each follower installs the leader's snapshot at the switch. A download now refuses an index that the follower has committed, and a change of leader must not leave two sources.
  - The switch carries a digest of the leader's state, and a voter that differs discards its own. The digest must omit what [differs by design](divergence-1-software-version.md), or a majority could discard theirs.
- **Test:** `TestUpgradeEndsTheDivergenceOfAnEarlierRelease` is expected to fail. It alters one voter's state directly, and also checks the workaround.
- **Status:** open.
