# A rollback installed the wrong version, or none

- **IDs:** record-15, 16 and 26; reports-69 and 70; user-02; delivery-02, 03 and 04.
- **Found by:** four model testers, with plain use. A model review found the last two symptoms.
- **Symptom:** Robots got a version that they never had, or kept the bad one after exit code 0. The version for a rollback could be deleted. A rollout deleted an assignment
  with the ID `rollout-N`. An active rollout accepted its selector at a lower priority. The last version of an unassigned artifact could never be deleted.
- **Cause:** A completion deleted assignments, and kept some of them without their position. Three lists said which versions were needed. A rollback checked only that some assignment remained.
- **Fix:** A replaced assignment stays in the plan with its sequence number and its admissions, and the plan alone says what a rollback needs.
  A rollback is refused, with names, if a device that may have the version would have no assignment. A rollout picks an unused ID. An artifact without an assignment has no previous version.
- **Cost:** Sites keep the version before a complete rollout until that rollout's assignment is replaced. Some rollbacks that succeeded in part are now a 409.
- **Tests:** `TestRollbackRestoresTheOrderOfAssignments`, `TestRollbackRestoresWhatACancelledRolloutHasLeft`, `TestRollbackNamesTheDevicesThatItCannotReturn`, `TestVersionForARollbackOutlastsAPin`,
  `TestRolloutKeepsAnAssignmentWithItsID`, `TestActiveRolloutRefusesItsSelectorAtAnyPriority`, `TestRetiredArtifactKeepsNoVersion`, `TestImportedRolloutsContinueAndRollBack`
