# ZONEFIXES-6: `ttl: none` revived a lapsed position after a cold start

- **Found by:** a model tester of the fixes to zones.
- **Symptom:** a position was reported with lapsing off. After a cold start, lapsing on and its lapse, `ttl: none` made the zone clear.
- **Cause:** the fix of [CORE-5](core-5-revived-positions.md) kept the source over a cold start only while lapsing was on.
- **Fix:** it always does.
- **Test:** `TestColdStartWithLapsingOffKeepsTheSourceOfAPosition`.
