# ZONEFIXES-7: a throttled gateway made every position report old

- **Found by:** a model tester of the fixes to zones.
- **Symptom:** with a gateway paused for 300 ms of every 450 ms, 33 of 45 reports with a `ttl` of 5 s had lapsed on arrival.
- **Cause:** the fix of [ZONES-7](bug-zones-7-queued-report.md) kept the first pause until 4 ticks passed without any.
- **Fix:** a socket is polled during pauses too. 4 ticks after it was empty, its requests date from that instant.
- **Test:** `TestRepeatedStallsDoNotAccumulateOnADrainedSocket`.
