# ZONES-6: the guarantee covered a robot that refuses the state

- **Found by:** a model tester of zones, positions and clearance.
- **Symptom:** a change of any other zone turned `refused` into `stopped`, and the zone was clear.
- **Cause:** only the refusal of the latest state counted.
- **Fix:** the ledger records the last refused state of each robot, also if it is already superseded, until the robot confirms that state or a later one.
- **Test:** `TestRefusalOfAStateCountsUntilTheRobotConfirmsOne`.
