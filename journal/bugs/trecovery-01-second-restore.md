# A second restore revived a stop guarantee, dropped a member, or gave a vote to a device

A model tester found all three on real processes, twice each, with one control each. Each needs a history that began without the backup that is then restored.

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| trecovery-01 | A stop guarantee that the operator had withdrawn or lengthened was back, although a gateway remembered the change. A clearance relies on that guarantee. | The fix of tops-02 kept the backup's roster, and merged only zones and robot classes | Across histories, a guarantee gets the longer durations of both rosters. It ends if the other roster lacks it and has ever shortened or withdrawn one. |
| trecovery-02 | A robot that had been removed and enrolled again was no member at all | Its new enrollment was dropped because the backup had the name, and its old one was then removed | Removals precede the comparison of names |
| trecovery-03 | With 300 enrollments that the first history had lost, a scanner became a voter, and the gateway with its index could not connect | A history skips only 256 indexes, and nothing compared a voter's index with the backup | That gateway refuses the import, before any log is replaced. A voter also replaces a namesake at a lower index, which made the roster invalid. |

**What failed.** A new index for that voter: its certificate names the old one, so its peers refused it.

**Cost.** Restoring a backup of an earlier history can lengthen or end a guarantee that was shortened or declared again since. Zones then wait longer until the operator repeats that change.

**Tests.** `TestRestoreRevivesNoStopGuaranteeThatAnotherHistoryHasWeakened`, `TestRestoreKeepsAMemberThatAnotherHistoryHasReplaced`,
`TestRestoreKeepsAVoterWhoseNameTheBackupHasAtAnotherIndex`, `TestRestoreIsRefusedByAVoterWhoseIndexTheBackupAssignsToAnotherMember`
