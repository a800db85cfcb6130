# SOLE-VOTER: a fleet with one gateway misses P5 after that restarts (open)

- **Found by:** random simulations, with seeds 1213 and 5164.
- **Symptom:** a zone that is closed 2 s after the restart is clear 3 s later (1213). A closure waits 2.1 s behind the publishes that were held until then, on a link of 1 Mbit/s (5164).
- **Cause:** the [fix of K1](bug-k1-former-sole-voter.md) makes a sole voter wait 2 s for voters that its disk may not know. The 3 s for witnesses of a lost history follow.
- **Not fixed, and not attempted:** without the wait, a restored sole voter begins a second history, which is worse. The two waits could overlap only if witnesses could report before there is a leader.
- **Test:** `TestClearanceAfterTheRestartOfASoleVoterIsAtMostTwoSecondsLate` is an expected failure. Its scenario shows the bug with 8 of 8 seeds.
