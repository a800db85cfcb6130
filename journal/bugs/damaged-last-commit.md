# One flipped bit undid a synced commit (record-10)

A model tester damaged the record of the last commit, and the node handed over three applied messages again. It was known from reading as J22.

**Cause.** That record had one copy.

**Fix.** Each checkpoint and update is written twice, with 4 KiB between the copies. One that shares the sync of a new entry has no padding, since that entry's commit soon replaces it.

**Cost.** A commit writes its senders and state twice: 1,710 bytes on average in `TestCommitDoesNotRewriteEveryRun`. Padding adds 4 KiB, by computation at most 0.7 GB a day at two commits a second.

**What remains (commit-page).** A damaged page can take both copies of an unpadded commit. Padding every one was built first, and raised that test's figure to 5,806 bytes.
By computation, that adds 6 GB a day to the node's 15 GB at 17 messages a second, to protect a record that is usually the last one for under a second. It was undone.

**Tests.** `TestLastCommitSurvivesAFlippedBitOrADamagedPage`. `TestLastCommitThatSharesTheSyncOfAMessageSurvivesADamagedPage` is the expected failure.
