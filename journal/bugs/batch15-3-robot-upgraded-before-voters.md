# BATCH15-3: a robot that was upgraded before the voters stood still for a whole recovery

- **Found by:** a model tester of the third fix of ZONES-8, which caused it.
- **Symptom:** robots were upgraded before the gateways, against the documented order, and not restarted. In a later recovery they had no valid state until the last release of `recovery`, also in released zones.
- **Cause:** a registration under the earlier rules lacks `KeepsLostZonesClosed`, so the ledger takes the robot for one of the second release.
- **Rejected, not built:** committing that field earlier would make [voters diverge](divergence-1-software-version.md), and a leader of an earlier release never reads it. Trusting every earlier registration would open a lost zone for robots of the second release.
- **Fix:** under the revised rules, the answer to a relay's report names the running starts whose capabilities the ledger lacks. The next report has those from the handshake, and one entry stores them.
  That also covers a registration that was lost or passed a relay of an earlier release, and an original that has outlived its copy, whose capabilities the ledger had kept.
- **Cost:** one entry for up to 64 such starts, and one more field in the snapshot. A running robot of the second release whose every registration is lost now stands still in a recovery, like the others of that release.
- **Tests:** `TestRobotThatIsUpgradedBeforeTheVotersKeepsItsMaxStalenessInARecovery`, `TestRepeatedCapabilitiesChangeTheZoneStateDuringARecovery` and `TestOriginalReplacesTheCapabilitiesAndTheBindingOfItsCopy` fail if the entry is not applied.
  On real processes, with gateways that were upgraded from `0865a17`, the example robot moved in a released zone with the fix and stood still without it. A robot of `0865a17` stood still in both runs.

## Status

Fixed for a robot that one upgraded relay serves. Fixes left to try: none known.
