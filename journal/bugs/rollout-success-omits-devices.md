# A rollout and an assignment reported success without their devices

- **IDs:** record-02 (J4) and user-21.
- **Found by:** two model testers.
- **Symptom:** A rollout to `name=` was `complete` while a cut-off site had a namesake. `artifacts assign --wait` exited with 0 for a selector that matched nothing.
- **Cause:** The origin awaited only the sites in which its own rosters had a device. A status of no device is complete.
- **Fix:** The last wave needs a report from every site that the selector allows. `assign --wait` exits with 1 if it has confirmed no device, and says that the assignment stays.
- **Cost:** A silent or never started site delays the completion of every rollout whose selector does not exclude it.
- **Tests:** `TestCompletionWaitsForASiteWithAnUnknownDevice`, `TestArtifactCommands`
