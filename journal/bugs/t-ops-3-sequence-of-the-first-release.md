# T-OPS-3: the upgrade forgot the first release's `source_sequence`

- **Found by:** a model tester of upgrades.
- **Symptom:** the first release had committed report 100. After the upgrade a delayed report 99 got a 200, replaced the newer position and cleared the zone.
- **Cause:** the first release has one sequence for all feeds. Later each source has its own, which started at 0.
- **Fix:** if no source exists at the switch to the [revised rules](../decisions/revised-rules.md), unknown sources start at that sequence, as they do after an eviction.
- **Cost:** a feed that is added later must also start there, since the ledger cannot tell it from the former one. Its 409 names the number.
- **Limit:** a site that has taken a position request under the second release's rules has lost the sequence there (K17).
- **Tests:** `TestSourceSequenceOfTheFirstReleaseSurvivesTheUpgrade`, `TestRevisedRulesKeepThePositionsAndSourcesOfTheSecondRelease`.
- **Status:** fixed.
