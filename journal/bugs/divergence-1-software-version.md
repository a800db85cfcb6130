# Voters could publish different zone states after a loss of history

- **Found by:** a model review of the state machine, before any release had the bug.
- **Cause:** `mayEnterLostZone` read a robot's software version, which until then was only displayed. A voter of the first release drops it from a registration, so voters can differ in it after an upgrade.
- **Fix:** the switch to the revised rules marks every registered member. Until its next start, it counts as one of the second release on every voter.
- **Cost:** none known, since a robot of the first release reads no zone state.
- **Test:** `TestZoneStateDoesNotDependOnAVersionFromBeforeTheRevisedRules`

## Status

Fixed. Fixes left to try: none known.
