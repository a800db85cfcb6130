# A filtered export hid lost history

- **Found by:** a model tester of the operator's tools.
- **Symptom:** `audit export --kind publish --until T` omitted lost publishes and exited with 0, if the ledger had no quorum or the second release had done the recovery.
- **Cause:** Only the leader knows the periods of loss, and it records them only under the revised rules.
- **Fix:** An export without the ledger's answer always ends with a gap. A loss from before the [revised rules](../decisions/revised-rules.md) gets a period from the beginning of time to their start.
- **Cost:** In such a site, a filtered export of any time before the upgrade reports a gap.
- **Tests:** `TestExportWithoutTheLedgerEndsWithAGapForAnyPeriod`, `TestLossBeforeTheRevisedRulesHasAPeriod`
