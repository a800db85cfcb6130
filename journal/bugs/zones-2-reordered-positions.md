# ZONES-2: a paused gateway applied an older position over a newer one

- **Found by:** a model tester of zones, positions and clearance.
- **Symptom:** two reports 1.1 s apart waited in a paused gateway. The older one won, and a zone with an unconfirmed robot was clear.
- **Cause:** both were dated at the start of the pause, so the order of goroutines decided.
- **Fix:** a request also carries the span up to its latest possible arrival. A report counts as newer only if its earliest arrival follows the latest one of the earlier reports, within the tolerance. Otherwise a contradiction lapses the position. The span includes a round trip to the leader, so a feed whose reports overlap, through a gateway more than 250 ms from the leader, can lose renewals.
- **Test:** `TestReportsThatMayHaveArrivedInEitherOrderLapseThePosition`.
