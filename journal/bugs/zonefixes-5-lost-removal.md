# A lost removal hid a required member

A model tester of the zone fixes had site a remove a robot, lose its disks, and give that index to another robot. Messages of site b were `complete` without it.

**Cause.** Site b subtracted the removals of its lost roster from an answer of the new history.

**Fix.** An answer with a target that the imported roster has removed counts as no answer, and the site is asked again after 100 ms. A publish that races a removal completes that much later.

A lost member that is not removed could likewise confirm in place of its successor. An answer therefore has a sum over the keys of its required members,
and a verification does not count a frozen target that was replaced since.

**Tests.** `TestAnswerWithAMemberThatTheGossipedRosterHasRemovedVerifiesNothing`, `TestReceiptOfALostMemberDoesNotCompleteForItsSuccessor`.
