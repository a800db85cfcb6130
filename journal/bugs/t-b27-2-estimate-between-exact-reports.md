# t-b27-2: a delayed report with an exact `as_of` replaced a newer one with an estimate

- **Found by:** a model tester of the fix of [t-core-1](t-core-1-close-reports.md).
- **Symptom:** one source sent both a `ledger_time` and, through the Go client, an estimate as `as_of`. An estimate below the stored `as_of` lapsed the position.
  An older report, delayed by 3 s, then made it valid in the former zones, and the robot's real zone was clear. Likewise, its `ttl` of 600 s replaced one of 2 s.
- **Cause:** the stored issue time is the maximum, which stayed exact. A higher exact `as_of` thus ordered a report after an estimate with which it was never compared.
- **Fix:** such an estimate contests the position that it contradicts, so the source's order counts again only after a report that was issued after the estimate's arrival.
  A contested position does not compare `as_of`, which would have let a lower exact one pass within the tolerance. `reportPosition` therefore treats that report as delayed.
- **Rejected, without a run:** storing the maximum as an estimate. For one report only, a second delayed one still passes. Until a report is current, a feed whose exact reports always overlap never recovers from one estimate.
- **Cost:** such a position, which has lapsed anyway, can need one more report.
- **Tests:** `TestDelayedExactReportDoesNotReplaceAnEstimatedOne`, which is an expected failure for the `ttl`, and `TestLowerExactAsOfDoesNotEndTheContradictionOfAnEstimate`. The tester's script passes for the zones, and fails for the `ttl`.

## Status

Partly fixed: the `ttl` is open. By the code, so are the zones if the estimate causes no contradiction, because it is current or names the stored zones, or if it is above the stored `as_of` and two delayed reports follow. Those were not run.

Fix left to try: store the latest arrival of an estimate, for each position and each `ttl`. That needs new fields.
