# Reading the ledger's time renewed lapsed positions

- **Found by:** a model tester of the clearance fixes. No release had the bug.
- **Symptom:** during an upgrade from the first release, `members move` through an upgraded gateway made all positions of a stopped feed valid, and the old leader cleared a zone.
- **Cause:** the Go client [reads the time](k12-delayed-position-report.md) with an empty batch. The first release has no sources, so an empty batch renews every position.
- **Fix:** the gateway answers the empty batch of `kernwick.clock` from a `Ping`, and proposes nothing. A gateway of the first release answers 400.
- **Cost:** none. The reading no longer needs a commit.
- **Not covered:** a gateway of the second release still proposes the batch. Finish an upgrade from the first release to the second before using the new client.
- **Test:** `TestReadingTheLedgersTimeProposesNoEmptyBatch`
