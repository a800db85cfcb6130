# A withdrawn stop guarantee counted again after the upgrade

- **Found by:** a model tester of upgrades.
- **Symptom:** under the second release, a guarantee was withdrawn and declared again. After the upgrade of every voter, a paused robot that had never restarted counted as `stopped`, and its zone was clear.
- **Cause:** the [fix of ZONES-5](zones-5-redeclared-guarantee.md) compared each registered guarantee with the present declaration at the switch. The second release's state has no record of one between them.
- **Fix:** from the switch until its next start, no robot counts as `stopped`. Its limits still count for the time that others wait.
  A roster with fewer than two changes cannot hide a withdrawal, so a new site whose switch is late keeps its guarantees.
- **Cost:** after an upgrade from the second release, a silent robot blocks its zone unless it has restarted since the last voter was upgraded. The documented order of an upgrade includes that restart.
- **Test:** `TestGuaranteeThatTheSecondReleaseDeclaredAgainNeedsAStartAfterTheUpgrade`

## Status

Fixed. Fixes left to try: none known.
