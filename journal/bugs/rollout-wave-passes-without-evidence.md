# A wave passed without a device that had tested the version

- **IDs:** record-17, 22, 23 and 30; reports-71, 72 and 74; user-13; J71.
- **Found by:** three model testers, on real processes.
- **Symptom:** A canary wave that lost its devices to a label or an assignment passed at once, so withdrawing a version from the canaries sent it to everyone.
  A rollout was `complete` with 0 of 0 devices. The soak also ran on while every canary was dead, or its site had no power.
- **Cause:** An empty wave counted as settled. The soak was a deadline in the origin's ledger time, and a device that had once confirmed stayed `current`.
- **Fix:** A device is `current` only while it is connected to a serving site, and a wave needs one to soak and to pass. The leader counts the time between reports that have one.
  A canary whose label is removed counts in the first wave, and so tests no later one. Only an empty last wave passes on earlier evidence.
- **Cost:** A soak does not advance during a pause, a WAN cut or a failover, and commits once a second. An emptied wave waits for an operator.
- **Limits:** A dead device counts until it is unreachable, which takes at least 2.5 s. One surviving canary suffices: the others are `offline`, and only an application can report a failure.
- **Tests:** `TestEmptiedWaveWaitsForADevice`, `TestSoakCountsOnlyWhileACanaryIsConnected`, `TestRelabeledCanaryTestsNoLaterWave`
