# A gap covered messages that the application had handled

Both cases were known. A model tester of histories showed the second on real processes.

**Over 16 gaps of one sender (fixed).** A cursor merged its two oldest gaps, so a wiped node refused the handled messages between them. The oldest gap now becomes a [bare ID](bug-k5-bare-cursor.md).
The cost is that after a wipe, the messages before it are not confirmed again. Test: `TestCursorRecordsGapsWithinABound`.

**A cold start after `history` (open).** The device has sequence 1 of an earlier generation, and the tombstone ends at sequence 3 of the new one. The device gets a gap from 1.
A relay has the same feed if the ledger lost sequence 1 and assigned it to another message, since purged. Omitting the gap would lose that message silently, so no change on the relay alone is correct.
A fix needs the last sequence of each sender in each generation, in the ledger's state and in every feed's base. That was not attempted.
