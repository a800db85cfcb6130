# A partial payload keeps the disk full

A model tester of the devices sent a patch that exceeded a robot's free space, and expired it. The robot never confirmed another closure.

A failing log accepts no gap and sends no Attach, so nothing released the transfer. A release would also have waited for a write.

This is still open. One attempt discarded all partial payloads at the first `ENOSPC`, omitted discarded records from the log's retry, and delayed a payload that filled the disk again.
It was withdrawn, because it broke `TestFailingDiskKeepsMessagePendingAcrossRestart`, which requires that a transfer resumes after a full disk.
The next attempt should discard a payload only when its gap arrives or a `safety` message waits, also while the log is failing.
