# T-HISTORY-4: running robots lose their stop guarantee with the site's ledger

- **Found by:** a model tester of lost sites and clocks.
- **Symptom:** all gateways were reinstalled while the robots kept running. One cut-off robot then blocked its zone without a bound, and its states were valid for 2 s instead of its class's 1 s. The procedure did not say to restart robots.
- **Cause:** only a registration grants a guarantee, and the ledger had lost it. It waits for the same 2 s, so no clearance is false.
- **Failed attempt:** `adoptLostIncarnations` granted the class's guarantee. The running robot then stopped blocking, but so did one that had started while the guarantee was withdrawn,
  which is the false clearance of [ZONES-5](zones-5-redeclared-guarantee.md). It was undone. The voters have the same files and hear the same claims in both cases.
- **Workaround:** restart those robots. The recovery procedure now says so.
- **Tests:** `TestRunningRobotKeepsItsGuaranteeAfterAReinstallation` is an expected failure. `TestStartWithoutAGuaranteeGainsNoneFromAReinstallation` fails with the attempt.

## Status

Open. Fixes left to try: an upgraded device keeps the guarantee that its registration was granted, and repeats it. Wire format v1 has no field for either.
