# t-b19-1, t-b19-4: the ledger refused the real robot

- **Found by:** a model tester of the fixes to the machine binding, on real processes. Both were regressions that no release has.
- **Symptoms:** a second process with the robot's machine ID had run, and `members confirm --incarnation` right after that duplicate bound the key to `none` (t-b19-1).
  A robot that was bound by its [repeated capabilities](batch15-3-robot-upgraded-before-voters.md) was refused after a downgrade at the same address (t-b19-4).
- **Causes:** the ledger [knew the ID of only the last start](t-clients-1-confirmation-unbinds-key.md). A lost registration, or one under the first release, leaves no address.
- **Fix:** the ledger records all consecutive starts with one ID. Repeated capabilities have the start's address, which only the rule for a start without an ID uses.
- **Cost:** two more fields in the snapshot.
- **Tests:** `TestRobotThatIsBoundByItsRepeatedCapabilitiesCanBeDowngraded` and the stricter `TestEverySequenceOfStartsAndConfirmationsAdmitsOnlyTheOwner` failed without the fix. Both scripts of the tester pass, each in two variants.

## Status

Fixed. A confirmation still binds the key to `none` if no upgraded relay has yet reported a start whose registration was lost, or was followed by those of two different machines. `members confirm --machine` then admits the robot.
