# A report that waited in a proxy replaced a newer one

- **Found by:** a model tester of the zones.
- **Symptom:** Two reports had the same `as_of`, since the first got no answer. The older arrived last, heartbeats renewed it, and the robot's real zone was clear.
- **Cause:** The ledger ordered such reports by their arrival at a gateway.
- **Fix:** A report is the newer one only if it was issued after the arrival of the last report that named the robot, or has a higher `source_sequence` or `as_of` of the same source. A first version ignored the `as_of`, and a second model tester stalled every zone with a feed whose measurements were 500 ms old (`TestIncreasingAsOfOrdersTheReportsOfOneSource`). The second version trusted every `as_of`, and a third model tester cleared a zone with two delayed `members move`, whose `as_of` is only a lower bound. Such estimates are now marked, and show no order (`TestEstimatedAsOfDoesNotOrderReports`). A fourth found that a gateway's own estimate lacked the mark (`TestArrivalTimeIsAnEstimateOfTheIssueTime`). Otherwise a change of zone lapses the position. This is one of the [revised rules](../decisions/revised-rules.md).
- **Cost:** Without `source_sequence`, a feed that names a robot twice with one `as_of`, and moves it, must report it again.
- **Tests:** `TestOnlyASourceSequenceOrdersReportsWithTheSameAsOf`, `TestBatchesWithTheSameAsOfMoveDifferentRobots`
