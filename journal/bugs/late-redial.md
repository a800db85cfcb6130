# A robot dialed further relays up to 300 ms after its dials had timed out

- **Found by:** `TestFaultScenariosPass`, in seed 5 of `flat.yaml`.
- **Symptom:** a robot's first seven relays were killed together, and it confirmed after 2.14 s.
- **Cause:** the selector noticed a timeout at its next check, every 150 ms, and replaced that dial one check later. That became visible when [the timeout began to count from the first request](record5-5-relay-search.md).
- **Fix:** it wakes at the timeout, and replaces the dial at once.
- **Failed attempt:** the robot had also switched to its dead standby. Preventing that did not change the delay.
- **Cost:** none measured. The limit on a leaf's handshakes is unchanged.
- **Test:** that scenario and seed.
