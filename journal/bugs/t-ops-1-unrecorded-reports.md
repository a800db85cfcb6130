# T-OPS-1: `ttl: none` revived a report whose source an earlier release had not kept

- **Found by:** a model tester of upgrades.
- **Symptom:** a reported position had lapsed under the second release. After a restart of all gateways for the upgrade and `--positions-never-lapse`, it was valid for good, and the zone was clear.
- **Cause:** the fix of [CORE-5](core-5-revived-positions.md) recognizes a report by its source. A cold start under the second release's rules erases that, and the first release stores none.
- **Fix:** the switch to the [revised rules](../decisions/revised-rules.md) marks each position without a source, unless it is an enrollment with its time, or it equals the fleet file's in a site without any source, sequence or `ttl`.
  Switching lapsing off leaves a marked position lapsed. Before the switch, the leader refuses `ttl: none` by the same rule.
- **Rejected:** `MovedAt` as the evidence. It misses a report that equals the fleet file.
- **Cost:** in an upgraded site, some positions of the fleet file and of enrollments need one report after `--positions-never-lapse`. Sites that already have lapsing off keep their positions.
- **Limit:** a report to the first release that equals the fleet file counts as the fleet file's, if the site never had a `ttl` or a sequence. Nothing in the state tells them apart.
- **Tests:** `TestSwitchingLapsingOffRevivesNoReportFromBeforeAColdStartOfTheSecondRelease`, `TestSwitchingLapsingOffAfterTheFirstReleaseValidatesOnlyTheFleetFile`.
- **Status:** fixed.
