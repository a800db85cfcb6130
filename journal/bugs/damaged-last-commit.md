# One flipped bit undid a synced commit (record-10)

A model tester damaged the record of the last commit, and the node handed over three applied messages again. It was known from reading as J22.

**Cause.** That record had one copy.

**Fix.** Each checkpoint and update is written twice, with 4 KiB between the copies. One that shares the sync of a new entry has no padding, since that entry's commit soon replaces it.

**Cost.** A commit writes its senders and state twice: 1,710 bytes on average in `TestCommitDoesNotRewriteEveryRun`. Padding adds 4 KiB, by computation at most 0.7 GB a day at two commits a second.

## A page with both copies (commit-page)

A damaged page could take both copies of an unpadded commit. Padding every one was built first, and raised that test's figure to 5,806 bytes, or by computation 6 GB a day at 17 messages a second. It was undone.

**Fix.** An unpadded checkpoint completes no commit, and releases no earlier checkpoint. A padded one follows with the first sync after 250 ms, or by itself after 500 ms, which is the documented time of a commit.
While the application waits in `Sync`, the next one is padded. Receipts do not wait for it, since they are true either way.

**Cost.** By computation, up to four paddings a second under load, or 1.4 GB a day, and one for each commit of a program that calls `Sync`. After the last message of a burst, one further sync can follow.

**Tests.** `TestLastCommitSurvivesAFlippedBitOrADamagedPage`, `TestLastCommitThatSharesTheSyncOfAMessageSurvivesADamagedPage`, `TestCommitsBetweenMessagesCompleteOnlyWhenPadded`.
