# A recovery during an upgrade switched lapsing off

- **Found by:** a model tester of upgrades.
- **Symptom:** the only upgraded voter saw `ttl: none`, missed a later `ttl`, and was recovered. A zone was then clear on positions that were older than that `ttl`.
- **Cause:** a recovery switches lapsing on in the settings, which this ledger got only afterwards, from the outdated statement.
- **Fix:** the first settings of a ledger that has lost history have lapsing on.
- **Cost:** such a site must state `ttl: none` again after its upgrade.
- **Test:** `TestRecoveryBeforeTheUpgradeSwitchesLapsingOn`.

## Status

Fixed. Fixes left to try: none known.
