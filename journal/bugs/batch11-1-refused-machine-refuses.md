# batch11-1: a refused machine still refused messages for the robot

- **Found by:** a model tester of [the machine binding](k2-copied-key.md).
- **Symptom:** a copy of a robot's key accepted fewer content types. The ledger had refused its machine, but messages still ended `refused(version)` for the real robot.
- **Cause:** a relay passed on every refusal of its own site's messages at once, also from a start that was not registered.
- **Fix:** the refusals of a device with a machine ID, or of one that was refused, wait for its registration. Such a device is not ready before that.
- **Cost:** those refusals are later by one registration. A copy without an ID can still refuse until the ledger's first answer on each link, which is part of K2.
- **Test:** `TestCopyOnAnotherMachineRefusesNothing`.
