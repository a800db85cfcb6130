# ZONES-10: the tolerance of 250 ms accumulated

- **Found by:** a model tester of zones, positions and clearance.
- **Symptom:** reports 100 ms apart arrived newest first, and a position that was 1.5 s older than the newest was valid.
- **Cause:** each report or heartbeat within the tolerance stored its own, older time.
- **Fix:** `mergeReport` keeps the latest issue time and arrival time of all reports.
- **Test:** `TestToleranceDoesNotAccumulateOverReorderedReports`.
