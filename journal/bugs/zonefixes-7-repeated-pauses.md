# ZONEFIXES-7: a throttled gateway made every position report old

- **Found by:** a model tester of the fixes to zones.
- **Symptom:** with a gateway paused for 300 ms of every 450 ms, 33 of 45 reports with a `ttl` of 5 s had lapsed on arrival.
- **Causes:** the fix of [ZONES-7](zones-7-queued-report.md) kept the first pause until 4 ticks passed without any. And since [ZONES-2](zones-2-reordered-positions.md), a report whose possible arrival overlapped with its predecessor's renewed nothing, and a move with a wide span contradicted its own renewal. Fixing only the first left 34 of 45.
- **Fix:** a socket is polled during pauses too, and 4 ticks after it was empty, its requests date from that instant. Overlapping reports of one source renew a position from the later of their earliest times, by the shorter `ttl`. A contradiction ends with a report that was issued after every disagreeing one had arrived.
- **Tests:** `TestRepeatedStallsDoNotAccumulateOnADrainedSocket`, `TestOverlappingReportsKeepAPositionValidUnlessTheyDisagree`.
