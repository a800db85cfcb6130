# t-core-1: a delayed position report replaced one that had followed within 250 ms

- **Found by:** a model tester of the core. The second release has it too.
- **Symptom:** a report with `as_of` waited 3 s in a proxy. The next one, 0.1 s later and with a higher `as_of`, had already been applied. The delayed one won, and the robot's real zone was clear.
  A report without `as_of` that waited in a paused gateway did the same.
- **Cause:** the tolerance of 250 ms applied to the distance between the two reports, and not to the delay.
- **Fix:** under the revised rules, `mayPrecede` grants no tolerance to a report whose entry is over 250 ms later than its issue time, nor to one with a lower exact `as_of` of the same source.
  It is then current only if it was issued after the other had arrived, or if its source orders it. Otherwise a contradiction lapses the position, and the shorter `ttl` counts. No report becomes current that was not before.
- **Same kind:** a batch with a shorter `ttl` that a heartbeat had overtaken after the gateway left that heartbeat's longer deadline in place. It now shortens it.
- **Limit:** two reports that nothing orders, and of which the later entry is delayed by under 250 ms, still count in the order of their entries. Lapsing those would block every feed with overlapping requests.
- **Cost:** more lapses for reports that take over 250 ms, move a robot, have no `source_sequence` or increasing `as_of`, and overlap the previous report. An estimated time overlaps sooner, by its error.
  Ten feeds at 10 Hz moved a robot in each of 300 reports, through three gateways in turn: with and without `as_of` and `source_sequence`, and the Go client, each sequential and concurrent.
  At a load average of about 90 on 32 cores, 1 of 3,000 answers listed the robot as lapsed, and none before the fix. At about 140, with stalled gateways, 729 did, and 604 before. Each figure is from one run.
- **Regressions:** [t-b25-1](t-b25-1-slow-feed-lapses.md) and [t-b25-3](t-b25-3-agreeing-sources-lapse.md). The fix also missed [t-b25-2](t-b25-2-delayed-report-across-switch.md).
- **Changed check:** `TestLateAnswerWithTheLedgersTimeDoesNotReorderReports` relied on the tolerance for the error of the client's estimate, and failed once under load. It now waits those 250 ms between its reports.
- **Tests:** `TestDelayedReportDoesNotReplaceOneThatFollowedWithinTheTolerance`, `TestDelayedTTLDoesNotReplaceOneThatFollowedWithinTheTolerance`, `TestDelayedShorterTTLLimitsTheHeartbeatThatOvertookIt`.
  `TestOrderedFeedThatMovesARobotInEachReportCausesNoLapse` and `TestLowerAsOfOfAnotherBatchOfTheSourceCausesNoLapse` bound the cost. The tester's script passes in both variants.

## Status

Fixed.
