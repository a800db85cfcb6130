# ZONEFIXES-8: lost history dropped the braking time of a robot outside the zone

- **Found by:** a model tester of the fixes to zones.
- **Symptom:** with a `braking_time` of 20 s and voters on empty disks, a zone was clear 16 s before a cut-off robot outside it stood still.
- **Cause:** the wait of [K3](k3-robot-outside-zone.md) added the braking time only while the stop guarantee applied.
- **Fix:** it adds the longer of the registered and the declared one.
- **Test:** `TestRobotOutsideGetsItsBrakingTimeAlthoughItsGuaranteeDoesNotApply`.
