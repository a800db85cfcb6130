# ZONEFIXES-1: a late payload cleared a zone without a robot outside it

- **Found by:** a model tester of the fixes to zones.
- **Symptom:** a zone had been closed without a payload. A closure with one was clear at once, while a cut-off robot without `zone_state` was fresh and knew of neither. A class that joined `robot_classes` late had the same effect.
- **Cause:** the wait of [K3](k3-robot-outside-zone.md) counted from the start of the closed period.
- **Fix:** it counts from the oldest standing payload that the robot accepts, and from the last change of `robot_classes` or declaration of `zone_state`.
- **Cost:** a silent robot outside blocks again for its `max_staleness` after such a change of settings or, without `zone_state`, after that payload is replaced.
- **Test:** `TestWaitForARobotOutsideCountsFromWhenItCanLearnOfTheClosure`.
