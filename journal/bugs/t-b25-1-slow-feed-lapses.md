# t-b25-1: a feed with a long round trip lapses the robots that move (partly fixed)

- **Found by:** a model tester of the fix of [t-core-1](t-core-1-close-reports.md), which caused it.
- **Symptom:** one goroutine called `ReportPositions` in sequence, over a link of 70 to 90 ms each way, and each report moved one of 40 robots. 25 to 28 of 73 answers listed a lapsed robot.
  With overlapping calls at 10 Hz, no zone was ever clear.
- **Cause:** the client's estimated `as_of` is two round trips old at the entry, so the report counts as delayed and must have been issued after the previous one arrived. The estimate is early by the delay of an answer, so jitter decided.
- **Fix:** the client dates no call before the `ledger_time` of a report's answer that it had received before the call began. That is still no later than the call, and the ledger's rules are unchanged. The tester's script then had 0 of 73.
  No released client sends an estimate.
- **What remains:** reports that overlap, take over 250 ms, and have neither a `source_sequence` nor an increasing `as_of`. One run each: 239 of 240 answers listed a lapsed robot for the Go client at 10 Hz on that link,
  and 491 of 500 for plain requests at 20 Hz with gateways 75 ms apart. The second release accepts such reports in the order of their entries. With a `source_sequence`, that plain feed had 0 of 500.
- **Why it remains:** the error of each estimate exceeds the interval between those reports, so two reports that were swapped on their way can have the same times as two that were not.
  Each narrower rule that was considered lets some report win that is older and was delayed by over 250 ms: trusting the order of estimates, deducting their error from the delay, or comparing the two delays. None was built.
  That false clearance is worse than this lapse, which the answer shows and which the feed can avoid.
- **Changed check:** the wait in `TestLateAnswerWithTheLedgersTimeDoesNotReorderReports` stays, because its reports come from two clients.
- **Tests:** `TestEstimatedAsOfIsNoEarlierThanTheAnswerToThePreviousReport`. `TestOverlappingSlowReportsWithoutASequenceCauseNoLapse` is the expected failure.

## Status

Fixed for sequential calls, and open for overlapping ones. Fixes left to try: the Go client could send its own identity and a call number, which needs a new field in the API and in each position.

A later model tester saw a further case in one run: a sequential source that alternates exact `as_of` values with estimates 150 ms older had lapses in 5 of 16 answers, against none before the fix of t-core-1.
