# t-b25-3: two sources that agreed on a robot made its position lapse for good

- **Found by:** a model tester of the fix of [t-core-1](t-core-1-close-reports.md). That fix caused it at 2 to 3.5 Hz. At 1 Hz it was older, but is in no release.
- **Symptom:** two trackers kept reporting a stationary robot in the same zone, each with the `ledger_time` of its previous answer as `as_of`. The position lapsed after 10 s, and no report restored it.
- **Cause:** each report was issued before the other source's had arrived, so none was current. `mergeReport` kept the earliest deadline of all of them, and never dropped that of a report which was certainly older than another.
- **Fix:** a contested position has a checkpoint: the latest arrival so far, and the earliest deadline of the reports since. A report that was issued after that arrival is newer than everything before the checkpoint.
  It raises the deadline to the earliest of those since, including its own, and starts the next checkpoint. No report becomes current that was not before, and contradictions are handled as before.
- **Rejected:** the latest issue time plus the shortest `ttl` needs no new field. But one short `ttl`, or one report without `as_of` after a lapse, would then count for as long as the sources overlap.
- **Cost:** two more fields in a snapshot, only for contested positions and under the revised rules. The deadline can trail that of a single source by about a period.
  A robot that changes zone still lapses until a report follows the last one with the former zones, because the order of the two sources is unknown.
- **Tests:** `TestOverlappingSourcesThatAgreeKeepAPositionValid`. `TestOverlappingSourcesNeverOverrideAReportThatMayBeTheNewest` checks random reports against each one that may be the newest, and fails if the deadline is simply that of the last report.
  The tester's script passes at 1, 2, 3 and 3.5 Hz.

## Status

Fixed.
