# A released closure became applied after a wipe (partly fixed)

A model tester of the connectors released a closure, committed the next message with the same stored cursor, and wiped the node. The closure became `applied`.

**Cause.** Only the node's disk knew of the release. The cursor said that every entry was handled.

**Fix.** A cursor can have `ID:released`. `Cursor.Release` adds it, and so does the socket in each frame of that sender after a release. A bare ID would also have ended the `delivered` receipts of a forwarding program.

The node also adds its stored releases to each cursor that it is passed, in place, so a Go program needs no change. That covers a socket's frames after a restart too.
A field of `ID` was rejected, since programs compare IDs with `==`.

**What remains.** A program that stored its cursor before the release, and not again before the wipe, has the same text as one that committed the entry.
After a wipe the node has the same input in both cases, so it can only report both as applied or neither. Neither would end every clearance at `level=applied` after each wipe. That was not chosen.
`TestReleaseAfterTheLastStoredCursorOutlastsAWipe` is an expected failure.

Tests: `TestReleaseOfAnAdvancedCursorOutlastsAWipe`, `TestCursorGetsTheReleaseOfAnEarlierStart`, `TestCursorKeepsAReleaseAcrossAWipe`, `TestFrameAfterAReleaseHasItInItsPosition`.
