# SOLE-VOTER: a fleet with one gateway misses P5 after that restarts

- **Found by:** random simulations, with seeds 1213 and 5164.
- **Symptom:** a zone that is closed 2 s after the restart is clear 3 s later (1213). A closure waits 2.1 s behind the publishes that were held until then, on a link of 1 Mbit/s (5164).
- **Cause:** the [fix of K1](k1-former-sole-voter.md) makes a sole voter wait 2 s for voters that its disk may not know. The 3 s for witnesses of a lost history follow.
- **Fix:** most of the 3 s is for witnesses to connect, which needs no leader, and relays repeat their claims at once to a new one. So up to 1.5 s of the first wait count toward the second.
  The command that begins the epoch states that time, and it applies under the [revised rules](../decisions/revised-rules.md). Witnesses have 3.5 s from the start of the process, and had 3 s in the second release.
- **A second cause:** robots that restarted too register 2 s later, and then blocked for `max_staleness` in case their earlier start still ran (seed 7100343).
  No robot is current from the outage until the end of the wait for witnesses, so for a registration in that time, the block now counts from its beginning.
- **Cost:** a witness that connects between 3.5 and 5 s after the start now comes too late to prevent a first clearance.
- **Tests:** `TestClearanceAfterTheRestartOfASoleVoterIsAtMostTwoSecondsLate`, whose scenario showed the bug with 8 of 8 seeds, and `TestClearanceAfterTheRestartOfASoleVoterAndItsRobotsIsAtMostTwoSecondsLate`. `TestRobotNeverUsesTheZoneStateOfARestoredSoleVoter` guards the remaining wait.
