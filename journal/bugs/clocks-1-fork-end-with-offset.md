# CLOCKS-1: the end of a fork went undeclared when voters' clocks differed

- **Found by:** a model tester of lost sites and clocks, from the code. It was reproduced only in the simulator.
- **Symptom:** the losing side of a fork accepted a closure after `recovery` was released. When the sides met, the closure vanished and its zone was open.
- **Cause:** ages avoid an offset between the two sides, but each side subtracted a stamp of an earlier leader from its own clock. A constant offset within a side put the fork's last command before the declaration.
- **Fix:** the leader of the continuing history also notes on its own clock when it applies a declaration. The loss is declared again if either measure says so.
  With right clocks that time is never before the stamp, so it changes nothing. The state machine is unchanged.
- **Failed attempt (T-B21-3):** the losing side also noted when it applied each command. A model tester of that change found that a voter which catches up replays entries from before a recovery and takes them for new.
  If it lost the leader meanwhile, it reported the end of a fork, and `recovery` closed every zone with all clocks right (5 of 12 catch-ups). That half is reverted, and `TestInterruptedCatchUpAfterARecoveryDeclaresNoLoss` fails with it.
- **Test:** the second case of `TestClosureOfAForkClosesTheZonesWithAnOffsetBetweenVoters` fails without the fix.

## Status

Fixed for an offset within the continuing history, unless its leader has restarted or joined since the declaration. Open for an offset within the losing side.
The first case of that test and `TestClosureOfAForkClosesTheZonesAfterARestartWithAnOffsetBetweenVoters` are expected failures.

Fixes left to try: store the local times; note a command's local time only if its term is the current leader's.
