# A released closure became applied after a wipe (partly fixed)

A model tester of the connectors released a closure, committed the next message with the same stored cursor, and wiped the node. The closure became `applied`.

**Cause.** Only the node's disk knew of the release. The cursor said that every entry was handled.

**Fix.** A cursor can have `ID:released`. `Cursor.Release` adds it, and so does the socket in each frame of that sender after a release. A bare ID would also have ended the `delivered` receipts of a forwarding program.

**What remains.** A Go program that calls `Advance` for a released entry, or a socket program whose last frame preceded the release, stores the same cursor as one that committed the entry.
After a wipe the node has the same input in both cases, so it can only report both as applied or neither. Neither would end every clearance at `level=applied` after each wipe. That was not chosen.
`TestReleaseOfAnAdvancedCursorOutlastsAWipe` is an expected failure.

Tests: `TestCursorKeepsAReleaseAcrossAWipe`, `TestFrameAfterAReleaseHasItInItsPosition`.
