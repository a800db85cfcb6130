# CORE-1: removing a robot that could not learn of a closure cleared the zone

- **Found by:** a model tester of the core's promises.
- **Symptom:** a robot without `zone_state` in another zone blocked as `unsupported`. After its removal without `off_site`, the zone was clear.
- **Cause:** `evaluateRobots` gave the cause `removed` only to robots in the zone, and the site-wide blockers were live members only.
- **Fix:** a removed robot blocks every zone and every message's clearance until it is off site. A ledger without settings has no `off_site`, so there a move still ends the block.
- **Cost:** moving a removed robot to another zone no longer frees the site.
- **Test:** `TestRemovedRobotBlocksFromAnyZone`.
