# batch18-1: a copy kept the binding after the real robot was confirmed

- **Found by:** a model tester of [batch15-1's fix](batch15-1-confirmation-unbinds-key.md), of which it was a regression.
- **Symptom:** an upgraded copy had bound the key of a second-release robot. After `members confirm --incarnation` for the robot, the copy could start again and clear the zone.
- **Cause:** the confirmation kept the binding, although the robot, which has no ID, was accepted only for having the copy's IP address.
- **Fix:** the ledger cannot tell that from a downgrade of the bound robot, so it then refuses every machine with an ID.
- **Cost:** that robot needs `members confirm --machine` after its upgrade. The tester's script omits that step, and so still reports the robot as not ready.
- **Test:** `TestConfirmationOfAnEarlierReleaseLeavesTheKeyToNoMachine`.
