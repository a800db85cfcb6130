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

A model tester traced one robot's writes for 10 s per row, with messages of 1 KB and a commit after each. The figures are KiB a second in whole pages of 4 KiB.
The log also fills its files with zeros ahead of the records, so each padding is written twice: 2.9 GB a day at 17 messages a second, and 14 GB with a `Sync` after each.

| Messages a second | 0.4.0 | Before this fix | After |
|---|---|---|---|
| 1 | 9 | 16 | 13 |
| 3 | 16 | 17 | 32 |
| 17 | 96 | 98 | 115 |
| 17, with `Sync` | 92 | 94 | 177 |

The latency of `Sync` did not change: 58 ms in the median and 505 ms at most, since it waits for the next message's sync.
Three cheaper designs were rejected by reasoning. Padding only to the next page boundary dirties the same pages, and a compaction moves the boundary.
A later padding lets a crash and one page undo commits that are older than the documented 500 ms. Counting the next messages as padding delays each `Sync` by several of them.

**Tests.** `TestLastCommitSurvivesAFlippedBitOrADamagedPage`, `TestLastCommitThatSharesTheSyncOfAMessageSurvivesADamagedPage`, `TestCommitsBetweenMessagesCompleteOnlyWhenPadded`.
