# A shorter `ttl` was ignored after a pause of the gateway

- **Found by:** a model tester of the operator's procedures. No release has the bug.
- **Symptom:** a feed reported with a `ttl` of 1 h and then of 2 s, and stopped. The zone stayed clear.
- **Cause:** since [ZONES-2](zones-2-reordered-positions.md), a report whose arrival overlaps with its predecessor's does not replace it, and [their merge](zonefixes-7-repeated-pauses.md) could only extend the deadline.
- **Fix:** unless a report is certainly older, the shorter `ttl` applies, whatever its source.
- **Test:** `TestReportThatMayBeNewerShortensTheTTL`.
