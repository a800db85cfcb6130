# CLOCKS-2: a slow clock hides lost history from `audit export --since`

- **Found by:** a model tester of lost sites and clocks, from the code. It was reproduced only in a unit test.
- **Symptom:** the leader that declares a loss has a wall clock that is behind. An export that starts after that clock's time, and before lost events, has neither `history_lost` nor a gap.
- **Cause:** the period of a loss ends at that leader's stamp. The times of the lost events are lost with them.
- **Rejected, not built:** a period without an end would give every later export a gap, for good.
- **Workaround:** export `--kind history_lost` without `--since`.
- **Test:** `TestLossThatASlowClockDeclaresGivesALaterFilterAGap` is an expected failure.

## Status

Open, and no fix was attempted. Fixes left to try: when the wall clock steps forward against the ledger's time, move the end of the last loss by that step.
