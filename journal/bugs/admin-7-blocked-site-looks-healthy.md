# A site whose zones could not be clear looked healthy

- **Found by:** a model tester of the operator's tools.
- **Symptom:** `kernwick sites` and the alerts showed nothing for a removed robot that is not off site, nor for a voter of the first release. The dashboard missed the latter.
- **Cause:** Two fixes added these conditions to clearance, but not to monitoring.
- **Fix:** `sites` and the dashboard name both. `kernwick_removed_on_site` raises `KernwickPositionsUnusable`.
- **Cost:** One field of a site, and one metric.
- **Tests:** `TestSiteWhoseZonesCannotBeClearGetsAdvice`, `packaging/testdata/alerts_test.yaml`
