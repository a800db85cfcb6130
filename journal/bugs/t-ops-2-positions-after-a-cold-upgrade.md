# T-OPS-2: the upgrade from the first release revived positions from before a cold start

- **Found by:** a model tester of upgrades.
- **Symptom:** the feed had never stated a `ttl`. After 20 s without gateways and their upgrade, the old position of a silent robot was valid for 10 s, and the zone was clear.
- **Cause:** the first settings gave such positions the default `ttl`. With a stated `ttl`, a heartbeat between the cold start and the settings renewed them too.
- **Fix:** the switch to the [revised rules](../decisions/revised-rules.md) ends every position without a source or an issue time. The entry with the settings applies as before.
- **Rejected:** ending them only after a cold start. A heartbeat overwrites the first release's record of one.
- **Cost:** after a rolling upgrade too, no zone is clear until each robot is reported. No heartbeat could renew those positions, so the feed had to do that within one `ttl` anyway.
- **Tests:** `TestUpgradeRevivesNoPositionFromBeforeAColdStart`, `TestRevisedRulesKeepThePositionsAndSourcesOfTheSecondRelease`. Three older tests relied on the remaining `ttl`; see [the changed checks](../reviews/changed-checks.md).
- **Status:** fixed.
