# CLOCKS-1: the end of a fork went undeclared when voters' clocks differed

- **Found by:** a model tester of lost sites and clocks, from the code. It was reproduced only in the simulator.
- **Symptom:** the losing side of a fork accepted a closure after `recovery` was released. When the sides met, the closure vanished and its zone was open.
- **Cause:** ages avoid an offset between the two sides, but each side subtracted a stamp of an earlier leader from its own clock. A constant offset within a side put the fork's last command before the declaration.
- **Fix:** each replica also notes on its own clock when it applies a command or a declaration. The loss is declared again if either measure says so. The state machine is unchanged.
- **Cost:** one reading of the wall clock for each applied batch.
- **Test:** both cases of `TestClosureOfAForkClosesTheZonesWithAnOffsetBetweenVoters` fail without the fix.

## Status

Fixed, unless that replica has restarted since, or joined later: it then has only the stamp. `TestClosureOfAForkClosesTheZonesAfterARestartWithAnOffsetBetweenVoters` is an expected failure.

Fixes left to try: store the local times.
