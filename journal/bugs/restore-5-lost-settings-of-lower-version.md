# A lost roster with a lower version lost its robot class and its lapsing

A model tester of the operator's tools restored a site while the other one was away, and changed three labels before that one returned. A zone was then clear beside an unconfirmed robot.

**Cause.** [The merge](zonefixes-2-merged-settings.md) took labels and settings only from a higher version. A lower one passed for an ancestor.

**Fix.** A roster lists its last edit in each of the last five epochs with edits. It supersedes no roster with an edit that it lacks, and the ledger merges that one's labels and settings, and closes the zones.
The list also tells which of the ledger's own edits the lost roster lacks, whatever the order of the epochs. An edit from before those five epochs counts as shared.

**Cost.** Up to about 100 bytes in a roster.

**Tests.** `TestLostRosterOfALowerVersionKeepsItsRobotClassAndLapsing`, `TestLostRosterOfALaterEpochDoesNotUndoAnEdit`.
