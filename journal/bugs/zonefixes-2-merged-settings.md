# The merge of a lost roster weakened clearance (ZONEFIXES-2, ZONEFIXES-3)

A model tester of the zone fixes started a site with empty disks while the other site was cut off. When that site returned, [the merge](review-1-forked-rosters.md) switched lapsing off,
and, after a further power cut, undid a confirmed robot class and label. A zone was clear in both cases. The second release did the same by adopting the lost roster whole.

**Cause.** The merge took the lost settings unless they had been set since the last resumption.

**Fix.** It keeps lapsing if either roster has it, and the robot classes of both, and it weakens the stop guarantees as a change of settings does. A ledger that has ever
detected a loss keeps its record of edits across cold starts. Keeping it always was rejected: after a restore from backups, old labels would override the newer ones that gossip has.

**Cost.** After a merge, a removed robot class may be back and `ttl: none` may be off. Both only block zones.

If nothing had witnessed the loss before the second cold start, the lost labels and class declarations still won. The ledger therefore keeps the epoch of each of its edits, and an edit stays if the lost roster [has none in that epoch](restore-5-lost-settings-of-lower-version.md).
A first version compared only the last epochs, which failed if a wall clock had put the new epoch before the lost one.

**Tests.** `TestLostRosterNeverSwitchesLapsingOff`, `TestLostRosterDoesNotUndoEditsFromBeforeAColdStart`, `TestLostRosterThatContinuesAnEditReplacesIt`.
