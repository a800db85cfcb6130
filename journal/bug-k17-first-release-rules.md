# K17: a site kept the first release's false clearances while one voter was not upgraded

- **Found by:** a model review of the [site settings](site-settings.md).
- **Symptom:** with one voter down or on the first release, an upgraded leader answered clear by an immobilization that had outlasted a restart, or by a position that another feed had renewed.
- **Cause:** the ledger keeps the first release's state until every voter is upgraded, and that state lacks the facts.
- **Fix:** an upgraded leader answers `upgrade_pending` instead of clear until the ledger has settings. It cannot deny only the false answers, since a snapshot does not tell them from the true ones. The upgrade also ends every immobilization, whose robot may have started or moved unrecorded; a model tester of zones had seen one survive.
- **Cost:** in an upgrade from the first release, no zone is clear from the election of an upgraded leader until the last voter is upgraded or replaced.
- **Still open:** a leader on the first release answers by its own rules. A ledger of the second release keeps those of its rules that need the [switch](revised-rules.md), since denying there would stall every door in each rolling upgrade.
- **Test:** `TestLedgerUnderTheFirstReleasesRulesClearsNoZone`.
