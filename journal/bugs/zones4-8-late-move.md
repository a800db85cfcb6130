# A delayed `members move` counted as new

- **Found by:** a model tester of the zones.
- **Symptom:** After its gateway was cut off for 4 s, it replaced a newer position, and the robot's real zone was clear.
- **Cause:** The report was dated after the lookup of the member, which had absorbed the delay.
- **Fix:** The command dates it at its own start, and says so if the position has lapsed.
- **Cost:** One more request.
- **Test:** `TestMoveCountsItsTTLFromTheStartOfTheCommand`
