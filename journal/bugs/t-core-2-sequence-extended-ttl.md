# t-core-2: a delayed batch with a sequence replaced the `ttl` of a newer one without

- **Found by:** a model tester of the core.
- **Symptom:** a report with a `source_sequence` and a `ttl` of 600 s was delayed past one without a sequence, with the same `as_of` and 3 s. Heartbeats then renewed by 600 s, and a zone was clear 6 s after the feed had died.
- **Cause:** the fix of [t-b24-3](t-b24-3-sequence-after-unsequenced-report.md) covered each position, but not the `ttl` of the source.
- **Fix:** under the revised rules, a source records that a batch without a sequence has stated its `ttl`. Until a later one is current by its times, the sequence decides nothing, so the shorter `ttl` counts.
- **Cost:** two bytes for each such source in a snapshot. A source that mixes both kinds of batch may have to state a longer `ttl` again, with a new `as_of`.
- **Test:** `TestSourceSequenceOrdersNoTTLAfterOneWithoutIt`. `TestSnapshotKeepsEveryFieldOfPositionsAndBindings` covers the new field. The tester's script passes.

## Status

Fixed.
