# K14: a removed robot stayed fresh without the zone state

- **Found by:** a random simulation, recorded in [the delay rule](../decisions/delay-rule.md).
- **Symptom:** the leader was isolated just after a removal. A relay without the new roster kept the robot fresh for 1.4 s, and the robot got no zone state.
- **Cause:** states went only to live members.
- **Fix:** commit `579752d`, made just after that record and before the second release, sends them to removed members too. The record was never updated.
- **Tests:** `TestRemovedRobotIsStillSentTheState`, and the checker's rule `zone missing_closure` in random runs, which include removals.
