# t-zones-10: a duplicate ended while the copy had a valid state

- **Found by:** a model tester of zones, on real processes.
- **Symptom:** with a `max_staleness` of 20 s, a detected copy was cut off. The zone was clear while the copy had a valid open state for 14 s more.
- **Cause:** a duplicate ended after 5 s without the copy, whatever the `max_staleness`.
- **Fix:** the leader also waits for 1.02 times `max_staleness` and 1.5 s. No entry of the log changes.
- **Cost:** with a `max_staleness` above 3.4 s, the robot blocks and stays `pending` that much longer after its copy is off.
- **Test:** `TestDuplicateLastsWhileACutOffCopyMayHaveAValidState`.
