# A cold start from empty disks waited for a removed voter

A model tester of the operator's tools replaced one voter, and wiped all three. The ledger had no quorum until they restarted again.

A replica took the voters of an empty log once, from `rosters.bin`. It now follows the newest known roster until it has an entry, as a new Raft run for each change. No cost is known.
The test is `TestVotersWithEmptyLogsFollowTheNewestRoster`.
