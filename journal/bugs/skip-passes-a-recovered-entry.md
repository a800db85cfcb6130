# A skip passed an unhandled message after a start on a full disk (tcursors-02)

**Found by** a model review, and shown in a test only. A node started on a full disk without direct I/O, and handed over two recovered messages. The program skipped the second while it still worked on the first.
Once the disk had space, the commit deleted both. After a crash, the first never arrived again.

**Cause.** [The fix of batch18-2](batch18-2-crash-on-full-disk.md) made such entries readable. The rule that a skip passes no other entry still looked only at durable ones.

**Fix.** That rule, the decision about a passed entry, and the check of a failure report use the readable entries.

**Test.** `TestSkipPassesNoRecoveredEntryOnAFullDisk`.
