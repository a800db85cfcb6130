# A gap covered messages that the application had handled

Both cases were known. A model tester of histories showed the second on real processes.

**Over 16 gaps of one sender.** A cursor merged its two oldest gaps, so a wiped node refused the handled messages between them. The oldest gap now becomes a [bare ID](k5-bare-cursor.md).
The cost is that after a wipe, the messages before it are not confirmed again. Test: `TestCursorRecordsGapsWithinABound`.

**A cold start after `history`.** The device had sequence 1 of an earlier generation of epochs, and the tombstone ended at sequence 3 of the new one. The device got a gap from 1.
A relay had the same feed if the ledger had lost sequence 1 and assigned it to another message, since purged, so it could not omit the gap.

A feed's base now keeps the last purged message of each sender and generation, as a tombstone without members. A position at or before it is in the ledger's history, and gets no such gap.
The encoding is unchanged: earlier releases parse that tombstone and drop it at their next purge. A ledger keeps it only under the revised rules.

**Cost.** About 12 B for each sender, feed and cold start.

**A position in a lost history.** The gap started at 1, or after the position's own sequence, which omitted the reused ones. It now starts after the last sequence
that the feed has in an epoch which the device's position or claims also reach. Starting after the application's cursor was rejected: it hides the messages with reused sequences.
A model tester found the omission again after the loss of a whole epoch, so any position of an earlier generation that the feed does not prove now counts as lost.

**A wholly lost epoch.** Only the device's claims show the common part, and the gap could leave before they arrived. It now waits for the sender's first claim.
If none comes, that delays the sender's messages to the device by 1 to 3 s.

**What remains.** The gap starts at 1 if the feed has none of the epochs that the device's first claims name: they are all lost, or were purged before the revised rules.
In one history the device has handled sequences 1 to 9, and the ledger has kept and purged them. In the other the ledger has lost them, and has assigned and purged 1 to 9 again.
Feed and device are the same in both. Omitting 1 to 9, or withholding the gap, would lose nine messages silently in the second.

`TestGapAfterForgottenEpochsCoversNoHandledMessage` is an expected failure. Tests: `internal/relay/generationends_test.go`, `TestFeedKeepsGenerationEndsOnlyUnderTheRevisedRules`, `TestEncodedBaseHasEveryGenerationEnd`.

## Model review

A model review that did not write the argument ran nothing for it, so its proposals are untested.

**The two histories are equal once the record is dropped, and the wider gap is then the only safe answer.** It loses and repeats no message. The argument does not show that the record must be dropped:

- **Over 16 cold starts.** No promise forbids about 12 B for each sender, feed and cold start. Keeping the generation ends until every member is past them is left to try.
- **All claimed epochs are lost.** The feed then still has the earlier epochs, and only the device's claims omit them. An upgraded device could report its last sequence of each epoch, as a cursor does.

## Both proposals, built

**Over 16 cold starts.** A feed now keeps every generation end, because a relay's copy cannot know when every member is past one. Those before the last 16 are kept apart, so that a purge does not copy them.
The encoding is unchanged, and a test checks that it does not depend on when a voter restored a snapshot. A gap is still split only at the last 16, so a wiped device gets at most 17 notices for a sender.

**Lost epochs.** A device repeated its last 64 runs first, and the relay sent the gap after those. If it has more runs, it now begins with the last run of each of its 32 latest epochs.

**Cost.** About 12 B encoded and 40 B in memory for each sender, feed and cold start after which that sender published, for good. Up to 32 more claims for such a sender in each replay.

Tests: `TestGapAfterManyColdStartsCoversNoHandledMessage` and `TestFirstReceiptHasTheLastRunOfEachRecentEpoch` fail without the fixes. `TestGenerationEndsDoNotDependOnWhenTheBaseWasDecoded` guards the voters. Neither case was run on real processes.

## Model review of the final argument

**The proof holds where the ledger has lost or purged every epoch that the device names.** The old cursor and the 1,024 elections are limits of the design, and are not proved.
The reviewing model did not write the argument, and ran nothing for it.

## Old cursors and many elections

**A wiped device whose cursor is over 16 cold starts old.** A node trims a gap to its application's cursor only if the gap ends in the cursor's generation. A relay now splits a gap at every generation end, and not only at the last 16.

**A position over 1,024 elections old.** `Epoch.Continues` reaches no further, and each purge replaced the tombstone that proved such a position. A feed now keeps an end for each aligned block of 1,024 epochs, and a gap is split at each.
Every purged message then has an end within that reach. The encoding is unchanged, and a ledger keeps these ends only under the revised rules.

**Cost.** A wiped device gets one notice for each cold start after which the sender published to its site. One election in 1,024 costs a further end and a further notice.

Tests: `TestGapOfAWipedDeviceIsSplitAtEveryColdStart`, `TestGapAfterManyElectionsCoversNoHandledMessage`, `TestGapOfAWipedDeviceIsSplitAtEachBlockOfElections` and `TestEveryPurgedSerialStaysInTheHistoryOfALongGeneration`. Neither case was run on real processes.

## Status

Fixed for any number of cold starts and elections, and for a device that still has a claim of an epoch which the feed names. Proved where the ledger has lost all of those epochs, or purged them before the revised rules. The wider gap loses and repeats no message.

Fixes left to try: none known.
