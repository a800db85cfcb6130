# BATCH15-3: a robot that was upgraded before the voters stands still for a whole recovery

- **Found by:** a model tester of the third fix of ZONES-8, which caused it.
- **Symptom:** robots were upgraded before the gateways, against the documented order, and not restarted. In a later recovery they had no valid state until the last release of `recovery`, also in released zones.
- **Cause:** a registration under the earlier rules lacks `KeepsLostZonesClosed`, so the ledger takes the robot for one of the second release.
- **Rejected, not built:** committing that field earlier would make [voters diverge](bug-divergence-1-software-version.md), and a leader of an earlier release never reads it. Trusting every earlier registration would open a lost zone for robots of the second release.
- **Workaround:** restart those robots once the voters are upgraded.
- **Test:** `TestRobotThatIsUpgradedBeforeTheVotersKeepsItsMaxStalenessInARecovery` is an expected failure. It covers only the ledger, so a fix in the relay must extend it.

## Status

Open, and no fix was attempted. Fixes left to try: under the revised rules, a relay repeats the capabilities of each running start, and the ledger completes that start's registration.
