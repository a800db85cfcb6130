# A gap covered messages that the application had handled

Both cases were known. A model tester of histories showed the second on real processes.

**Over 16 gaps of one sender.** A cursor merged its two oldest gaps, so a wiped node refused the handled messages between them. The oldest gap now becomes a [bare ID](bug-k5-bare-cursor.md).
The cost is that after a wipe, the messages before it are not confirmed again. Test: `TestCursorRecordsGapsWithinABound`.

**A cold start after `history`.** The device had sequence 1 of an earlier generation of epochs, and the tombstone ended at sequence 3 of the new one. The device got a gap from 1.
A relay had the same feed if the ledger had lost sequence 1 and assigned it to another message, since purged, so it could not omit the gap.

A feed's base now keeps the last purged message of each sender and generation, as a tombstone without members. A position at or before it is in the ledger's history, and gets no such gap.
The encoding is unchanged: earlier releases parse that tombstone and drop it at their next purge. A ledger keeps it only under the revised rules.

**Cost.** About 12 B for each sender, feed and cold start, for the last 16 cold starts.

**A position in a lost history.** The gap started at 1, or after the position's own sequence, which omitted the reused ones. It now starts after the last sequence
that the feed has in an epoch which the device's position or claims also reach. Starting after the application's cursor was rejected: it hides the messages with reused sequences.
A model tester found the omission again after the loss of a whole epoch, so any position of an earlier generation that the feed does not prove now counts as lost.

**What remains.** The gap still starts at 1 if the feed has nothing of such an epoch: the ledger has lost all of it and the device's claims arrive after the gap has left,
or it is over 16 cold starts old, or was purged before the revised rules. `TestGapAfterALostEpochCoversNoHandledMessage` is an expected failure.

Tests: `internal/relay/generationends_test.go`, `TestFeedKeepsGenerationEndsOnlyUnderTheRevisedRules`, `TestEncodedBaseHasTheLatestGenerationEnds`.
