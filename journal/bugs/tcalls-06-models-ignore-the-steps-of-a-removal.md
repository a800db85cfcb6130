# tcalls-06: two property tests failed now and then after a removal

- **Found by:** a model tester, in a long run of package `fsm`.
- **Symptom:** `TestImportChangesNoAnswer` and `TestEachOutcomeAndRefusalHasOneEvent` lacked the audit events of a removal that covered more than two archive pages.
- **Cause:** they exported the state, or compared the events, between the [steps of that removal](ledger-06-removal-stops-the-site.md). The product's backup and audit export wait for those steps.
- **Fix:** these tests, and `TestImportKeepsUnresolvedSitesAndBacklogs`, first apply the steps. Their draws and assertions are unchanged. Each then passed 400 sequences.
