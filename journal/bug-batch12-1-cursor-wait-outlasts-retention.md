# A message expired while a crashed node waited for a cursor

- **Found by:** a model tester of the fix of [K5](bug-k5-bare-cursor.md), which caused it.
- **Symptom:** After SIGKILL, a ready node stored a `safety` message with a retention of 2 s. The application subscribed 4 s later and handled it, but it ended as `refused(expired)`.
- **Cause:** A crashed disk equals a restored copy of a running one, so the node withheld all new confirmations for 5 s. That included messages that are newer than the start, which no cursor can have as a gap.
- **Fix:** A ready node has held every retained `safety` message, so a further one is new. If the disk has the previous start, the node confirms that message and its sender's later ones at once.
  Other disks keep the whole wait, because readiness can miss a message of an unreachable site.
- **Cost:** If readiness misses such a message on a restored copy of the previous start, and it arrives before the cursor with its gap, it is `delivered`, as with a late cursor. That case was not run.
- **Test:** `TestSafetyMessageAfterReadinessDoesNotWaitForACursor`. The tester's script fails before the fix and holds after it. Its matrix of restores still holds.

## Status

Partly fixed. A retention that ends within the wait still expires a message of another priority, one that arrives before readiness, and any after a wipe, a detected restore or a restart within the wait.
`TestNormalMessageAfterACrashIsConfirmedWithinAShortRetention` is the expected failure. An offer carries neither its retention nor its time of publication.

Fixes left to try: the ledger could postpone an expiry by up to 5 s while a pending target has just registered. That changes a replicated rule, and was not built for lack of time.
