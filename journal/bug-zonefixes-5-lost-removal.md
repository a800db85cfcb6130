# A lost removal hid a required member

A model tester of the zone fixes had site a remove a robot, lose its disks, and give that index to another robot. Messages of site b were `complete` without it.

**Cause.** Site b subtracted the removals of its lost roster from an answer of the new history.

**Fix.** An answer with a target that the imported roster has removed counts as no answer, and the site is asked again after 100 ms. A publish that races a removal completes that much later.

**Open.** If the lost member at that index is not removed, and confirms through a fallback gateway, its receipt completes the message in place of its successor's.

**Test.** `TestAnswerWithAMemberThatTheGossipedRosterHasRemovedVerifiesNothing`.
