# K3: a zone was clear while a robot outside it still had a valid state in which it was open

- **Found by:** a model check of the zone promises.
- **Symptom:** a robot outside the zone is cut off at the close. The zone was clear at once, and the robot could act on its old state for up to `max_staleness`.
- **Cause:** `readZoneClearance` required a confirmation only of the robots in the zone.
- **Fix:** every other robot blocks until it confirms, or until 1.02 times its `max_staleness` has passed since the commit. With a stop guarantee, the braking time is added. The ledger does not know the limit of a robot without `zone_state`, and assumes 2 s.
- **Cost:** each first clearance waits for the broadcast to the whole site, and for 2.04 s or the guarantee's length while any robot that has ever started is silent. In one simulation of each, the clearance p50 / p99 rose from 35 / 58 to 135 / 302 ms in `zones-no-faults.yaml`, and from 54 / 3,065 to 1,309 / 3,066 ms in `site-zones.yaml`.
- **Not built:** presence cannot shorten the wait, since a relay can serve a robot while its reports are lost. The ledger could send a long-silent robot states with a `max_staleness` of 0 until it confirms one, and then skip it safely.
- **The clearance of a message** has the same wait for each target outside the zone, and a target that has refused the message blocks from anywhere. A single read waits for a deadline that is at most 3.5 s away, so a program that reads once after `complete` still gets its 200.
  A robot outside that the sender has not targeted never gets the message, so no wait would help. It blocks once its position is in the zone.
- **Tests:** `TestRobotOutsideAZoneBlocksWhileItsOpenStateMayBeValid`, `TestClearanceOfAMessageWaitsForATargetOutsideTheZone`, `TestTargetThatRefusedAMessageBlocksFromOutsideTheZone`; the checker's rule `zone moving_robot` now covers robots outside the zone.
