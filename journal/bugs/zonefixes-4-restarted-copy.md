# ZONEFIXES-4: a copy that restarted skipped the wait for the original

- **Found by:** a model tester of the fixes to zones.
- **Symptom:** with a `max_staleness` of 60 s, a copy started, was off for 8 s, and started again. The zone was clear while the cut-off original was current for 45 s more.
- **Cause:** the exemption of [K2](k2-copied-key.md) for an unreachable predecessor also discarded the wait for the start before that.
- **Fix:** at first, an exempt start kept the time of the last registration that was not exempt. The exemption has since been removed.
- **Test:** `TestCopyThatRestartsStillWaitsUntilTheOriginalHasNoValidState`.
