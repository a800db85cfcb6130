# A damaged checkpoint voided every later commit

A model tester of the devices found this regression of the [devices4-6 fix](devices4-6-checkpoints-rewrite-every-run.md). A robot had a sender with more than 128 runs.
After one flipped bit in its last checkpoint, 10 more commits and an orderly restart, `Committed()` was empty, and the application got every entry again.

**Cause.** An update record omits the idle senders, so recovery must drop it without its checkpoint: the state would not match the cursor.
Updates used to start at 16 KiB of senders. That fix made one sender with 128 runs enough.

**Fix.** While the senders take less than 16 KiB without their old runs, an update lists them all (record kind 14), and recovery accepts it without its checkpoint.
The node then claims only the runs in the update. It takes none from an earlier checkpoint and resumes no refetch in the lost range, because either could confirm a message that it has refused.

**Cost.** Such a commit writes the idle senders again, up to 16 KiB. The lost runs are not repeated, so a receipt in them that no relay or ledger holds stays missing.

**From 16 KiB of senders,** updates omit idle ones. Accepting them without their checkpoint would hand over the idle senders' messages again, to a state that already has them.
Such a checkpoint is now written twice, and recovery takes the last readable one, as earlier releases do. With adjacent copies, one page of the disk had parts of both, and the test lost the commit. So 4 KiB separate them.
That doubles the writes of those checkpoints. Updates are unchanged.

**Tests.** `TestCommitSurvivesADamagedEarlierCheckpoint`, `TestCommitOfManySendersSurvivesADamagedEarlierCheckpoint` and `TestCommitOfManySendersSurvivesTheLossOfAnyEarlierPage` fail without their fixes.

## Status

Fixed. Damage to the record of the last commit itself, or to both copies, still loses commits, as any damage to all copies of a record does.

Fixes left to try: none known.
