# After a wipe and a cold start, a gap covered handled messages

A model tester of histories let an application handle sequences 1 to 5, wiped its node, cold-started the ledger and let sequence 6 be purged. The application got a gap from 1 to 6.
Without a wipe, a node that had stored messages behind an interrupted patch got gap 1, messages 2 and 3, and then a gap from 1 to 4.

**Cause.** The fix of [K11](k11-gap-covers-handled.md) starts a gap after the disk's position. Only the node knows the application's cursor, and it cannot tell whether a new generation of epochs has reused sequences.

**Fix.** A relay splits a gap at each generation end, so the node can trim each part by itself.

**Cost.** One more notice for each cold start in the range. Like any gap after `history`, it may contain no message for the device.

Test: `TestGapOfAWipedDeviceIsSplitAtAColdStart`.
