# CLOCKS-2: a slow clock hides lost history from `audit export --since`

- **Found by:** a model tester of lost sites and clocks, from the code. It was reproduced only in a unit test.
- **Symptom:** the leader that declares a loss has a wall clock that is behind. An export that starts after that clock's time, and before lost events, has neither `history_lost` nor a gap.
- **Cause:** the period of a loss ends at that leader's stamp. The times of the lost events are lost with them.
- **Rejected, not built:** a period without an end would give every later export a gap, for good.
- **Workaround:** export `--kind history_lost` without `--since`.
- **Partial fix:** the leader computes the time of the last resumption from its present wall clock and the ledger's lower clock. If that is over 1 s after the end of this epoch's loss, it is the loss's `CorrectedUntil`.
  Under the revised rules, the next resumption stores the value of the last stamp. The correction only adds gaps, and no clearance depends on it.
- **Cost:** a clock that is ahead, or a suspension of all voters, extends the period too, so a complete export can exit with 3. If that holds at the last entry before the next resumption, the extension is permanent.
- **Tests:** `TestCorrectedClockExtendsTheLossToItsResumption` failed without either half of the fix. `TestLossThatASlowClockDeclaresGivesALaterFilterAGap`, whose clock is never corrected, is still an expected failure.

## Status

Partly fixed, and not run on real processes. The loss can still be omitted while the clock is behind, and for good if no entry has a corrected stamp before the next resumption.
By reading, the same holds for a loss that precedes the revised rules, whose `Until` is not the time of its `history_lost`.
Fixes left to try: the clock of the exporting gateway as a second source.
