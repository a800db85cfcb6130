# t-b27-1: a report that was delayed across the switch still replaced some newer ones

- **Found by:** a model tester of the fix of [t-b25-2](t-b25-2-delayed-report-across-switch.md).
- **Symptom:** the second release applied a report, and an older one arrived after the last voter's upgrade. The robot's real zone was clear in three cases:
  (a) only the older one had a `source_sequence`, and both had the same `as_of`; (b) the same, for their `ttl`; (c) the newer one was of another source, and had only lapsed the position.
- **Cause:** that release records neither whether a report had a sequence, nor the source and the times of a report that is not current.
- **Fix:** for (b), `migratePositions` assumes that each `ttl` was stated without a sequence. For (c), a contradicted position counts as named and contested at the switch.
- **Failed attempt:** setting `LacksSequence` at the switch fixes (a). But only a current report clears it, so a feed with a sequence whose estimated `as_of` always overlaps then lapses at each move, with no end.
  `TestOverlappingSequencedFeedStaysValidAcrossTheSwitch` fails with it. Contesting every position was rejected without a run: no heartbeat would renew any of them.
- **Cost:** after the switch, a sequence alone does not raise a source's `ttl` until one of its batches with a `ttl` overlaps no other, or has a later `ledger_time` as its `as_of`. A contradicted position can need one more report.
- **Tests:** `TestDelayedReportsDoNotEndAContradictionOfTheSecondRelease`. `TestDelayedSequenceAcrossTheSwitchReplacesNothing` checks (b), and is an expected failure for (a). The tester's script passes for (b) and (c), and fails for (a).

## Status

Partly fixed: (a) is open. By the code, so is a variant of (c) in which the newer report names the stored zones and so contradicts nothing. It was not run.

Fix left to try: store the latest arrival of a report without a sequence instead of `LacksSequence`, and set it at the switch. That needs a new field.
