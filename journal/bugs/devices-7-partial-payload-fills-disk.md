# A partial payload kept the disk full

A model tester of the devices sent a patch that exceeded a robot's free space, and expired it. The robot never confirmed another closure.

**Cause.** A failing log accepts no gap and sends no Attach, so nothing released the transfer. A release would also have waited for a write. A relay did not repeat expired offers to a device with failed storage.

**Failed attempt.** Discarding all partial payloads at the first `ENOSPC` broke `TestFailingDiskKeepsMessagePendingAcrossRestart`, which requires that a transfer resumes after a full disk.

**Fix.** On a full disk, a gap discards the partial payloads that it covers. A gap or a `safety` message that cannot be stored also discards those of other priorities, expired or not. Neither needs a write.

**Cost.** Such a transfer starts again from its first byte. A retained patch that can never fit is fetched again after each closure, which then waits for one retry of the log, up to 1 s, and an Attach.
A segment that also holds an uncommitted message is not freed.

Test: `TestPartialPayloadThatFillsTheDiskYieldsToItsGapOrASafetyMessage`.
