# K17: a site kept the first release's false clearances while one voter was not upgraded

- **Found by:** a model review of the [site settings](../decisions/site-settings.md).
- **Symptom:** with one voter down or on the first release, an upgraded leader answered clear by an immobilization that had outlasted a restart, or by a position that another feed had renewed.
- **Cause:** the ledger keeps the first release's state until every voter is upgraded, and that state lacks the facts.
- **Fix:** an upgraded leader answers `upgrade_pending` instead of clear until the ledger has settings. It cannot deny only the false answers, since a snapshot does not tell them from the true ones. The upgrade also ends every immobilization, whose robot may have started or moved unrecorded; a model tester of zones had seen one survive.
- **Cost:** in an upgrade from the first release, no zone is clear from the election of an upgraded leader until the last voter is upgraded or replaced.
- **Second fix:** before the [switch](../decisions/revised-rules.md), an upgraded leader also counts no stop guarantee, and refuses a `ttl` of `none` that would revive a lapsed report. Neither changes what an entry does.
  Cost: a silent robot blocks its zone until the last voter is upgraded.
- **Third fix:** a model tester of the operator's procedures upgraded through both releases within one immobilization, which then survived. One of a robot that last started and moved under the first release now clears no zone, and the switch ends it.
- **Still open:** a leader on an earlier release answers by its own rules, which no later code can change. Before the switch, delayed commands and reordered position reports also keep the second release's effect,
  because all voters must apply them alike. Only denying every clearance would cover that, and would stall every door in each rolling upgrade.
- **Tests:** `internal/ledger/upgrade_clearance_test.go`; `TestDelayedCopyRestoresNoImmobilizationUnderTheSecondReleasesRules` is an expected failure.
