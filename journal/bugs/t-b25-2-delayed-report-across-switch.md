# t-b25-2: a delayed report replaced a newer one from before the revised rules

- **Found by:** a model tester of the fix of [t-core-1](t-core-1-close-reports.md).
- **Symptom:** a report was delayed until after the last voter's upgrade from the second release. It replaced one that had followed it by 50 ms, and the robot's real zone was clear.
- **Cause:** the second release stores no `NamedAt`, and zero means that no report has named the robot. The same held for the time at which a source had stated its `ttl`.
- **Fix:** `migratePositions` assumes that the last request of each source named the robot and stated the `ttl`.
  The first fix omitted a robot whose last report had no zone. A model that reviewed it showed in a unit test that the delayed report then cleared a zone.
- **Cost:** a report that overlaps that request is treated like any other overlapping one, so it can lapse a position or keep the shorter `ttl`.
- **Limit:** the second release does not record whether that request had a `source_sequence`. A higher one still orders a report after it, because a feed whose reports always overlap would otherwise never be current again.
- **Tests:** `TestDelayedReportDoesNotReplaceOneOfTheSecondRelease` and `TestDelayedReportDoesNotReplaceAnUnknownPositionOfTheSecondRelease`. The tester's script passes.

## Status

Fixed, except for the cases of [t-b27-1](t-b27-1-unrecorded-order-across-switch.md).
