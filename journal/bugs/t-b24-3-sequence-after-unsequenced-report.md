# t-b24-3: a delayed report with a sequence replaced a newer one without

- **Found by:** a model tester of positions. The second release has it too.
- **Symptom:** one source sent a report with a `source_sequence`, which was delayed, and then one without, with the same `as_of`. The delayed one won, and the robot's real zone was clear.
- **Cause:** a new sequence counted as an order even if the stored report had none.
- **Fix:** under the revised rules, a position records that a report without a sequence has named it. Until a later one is current by its times, the sequence decides nothing, so the position lapses.
- **Cost:** two bytes for each such position in a snapshot. A source that mixes both kinds of report sees more lapses.
- **Test:** `TestSourceSequenceOrdersNoReportAfterOneWithoutIt`. The tester's script passes. No other tester has tried the fix.
