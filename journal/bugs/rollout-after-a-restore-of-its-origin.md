# A restored origin trusted the waves of its backup

- **IDs:** trollout-01, 02 and 03.
- **Found by:** a model tester, on real processes.
- **Symptom:** A backup was written in a rollout's first wave, and restored after the completion. The origin's devices of the second wave then got the earlier version.
  A rollback exited with 0, although a device of that wave had no earlier assignment. `cancel` and `resume` sent the earlier version to a device of another site that had returned after the completion.
- **Cause:** The origin took the restored number of started waves for the true one. A completion admits no device, so a site forgot such a device when the stage returned.
- **Fix:** After a loss of history, a rollback counts every device of the rollout as possibly reached, in another site until that reports. If a site reports a later plan during the hold,
  the origin sends its own later waves nothing. A site whose complete rollout gets a stage again admits the devices to which it has given the version.
- **Tried first:** Withholding from the origin's later waves after every loss. That also left a robot without any map after a restore that had lost no wave, and failed `TestRecordedBackupIsRestored`.
- **Cost:** Those devices are `admission_lost`. They keep their version, but a wiped one gets none until the rollout reaches it, completes or is rolled back, or until a resend.
- **Limits:** The origin's devices still get the backup's versions if no other site reports before the resume, or if the backup precedes the rollout.
  See [What no ledger knows](../decisions/rollout-evidence.md#what-no-ledger-knows).
- **Tests:** `TestRestoredOriginSendsALostWaveNoEarlierVersion`, `TestRollbackNamesTheDevicesOfALostWave`, `TestSiteKeepsTheVersionOfALostCompletion`
