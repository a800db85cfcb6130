# A command could miss the change that preceded it

`TestImportListsEveryErrorAndEnrollsNothing` failed once under load: an import did not see the removal just before it.

- **Cause:** `/v1/rosters` returned the gateway's gossiped copies, of any age.
- **Fix:** It first waits for the versions that the ledgers report. A silent site is served from the copy.
- **Cost:** The request takes 1.2 s while a site is silent.
- **Test:** `TestRostersFileHasTheCommittedChanges`
