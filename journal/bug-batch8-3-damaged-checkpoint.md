# A damaged checkpoint voided every later commit

A model tester of the devices found this regression of the [devices4-6 fix](bug-devices4-6-checkpoints-rewrite-every-run.md). A robot had a sender with more than 128 runs.
After one flipped bit in its last checkpoint, 10 more commits and an orderly restart, `Committed()` was empty, and the application got every entry again.

**Cause.** An update record omits the idle senders, so recovery must drop it without its checkpoint: the state would not match the cursor.
Updates used to start at 16 KiB of senders. That fix made one sender with 128 runs enough.

**Fix.** While the senders take less than 16 KiB without their old runs, an update lists them all (record kind 14), and recovery accepts it without its checkpoint.
The node then claims only the runs in the update. It takes none from an earlier checkpoint and resumes no refetch in the lost range, because either could confirm a message that it has refused.

**Cost.** Such a commit writes the idle senders again, up to 16 KiB. The lost runs are not repeated, so a receipt in them that no relay or ledger holds stays missing.

**Still open.** From 16 KiB of senders, updates omit idle ones, as they did before the regression, and a damaged checkpoint voids them. Accepting them would hand over the idle senders' messages again
to a state that already has them. A second copy of the checkpoint could fix that; there was no time to try it.

**Tests.** `TestCommitSurvivesADamagedEarlierCheckpoint` fails without the fix. `TestCommitOfManySendersSurvivesADamagedEarlierCheckpoint` is the expected failure.
