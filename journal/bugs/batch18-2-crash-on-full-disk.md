# batch18-2: a delivered closure was unreadable after a crash on a full disk

- **Found by:** a model tester of the inbox. The second release has it too.
- **Symptom:** after SIGKILL and a start on a full disk, the closure was unreadable until space was freed.
- **Cause:** only the next write records that a batch was synced. A start therefore copies the last batch before it trusts it, since a failed sync leaves it in the page cache. A full disk refused that copy.
- **Fix:** if the copy fails, the start syncs the old segment and reads it with `O_DIRECT`. If the device has the same bytes, the records count as durable. The copy still follows once there is space.
- **Rejected:** a proof after each sync, which costs a write for each batch and does not survive a power loss. Trusting a second `fsync`, which succeeds on ext4 for data that it has dropped.
- **Cost:** one sync and one uncached read of a segment for each log, only at a start that cannot write. `OSFS.List` sorts the names itself, which saves `examples/robot` more than the fix adds.
- **Tests:** `TestDeliveredMessageIsReadableAfterACrashOnAFullDisk`, `TestMessageOfAFailedSyncIsNotConfirmedAfterACrashOnAFullDisk`, `TestReadUncachedReturnsAPrefixOfAnySize`. A real node on a full tmpfs shows the bug before the fix. After it, the closure is readable on tmpfs and on ext4.

## Status

Fixed. The report also said that the robot is not ready. That is equally so after an orderly stop, and intended: each start needs a new zone state, which a full disk cannot confirm.

## Where nothing proves the batch durable

It still waited for its copy if the sync failed too, or without direct I/O. But only a receipt needs durability: a cursor may be ahead of the disk.
The application now gets every intact entry that a start has found, and the claims wait for the copy.

**Cost.** It can get a message whose sync had failed, and which is `pending` until the disk works. `TestMessageOfAFailedSyncIsNotConfirmedAfterACrashOnAFullDisk` expected no handover of that message.
It now expects one, and no claim even after its commit. The test of the fix is `TestDeliveredMessageIsReadableAfterACrashOnAFullDiskThatCannotVerifyIt`.
