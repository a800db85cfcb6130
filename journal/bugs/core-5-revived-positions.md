# CORE-5: `ttl: none` revived lapsed positions

- **Found by:** a model tester of the core's promises.
- **Symptom:** a paused robot's position had lapsed. After an administrator's `ttl: none` and the feed's next heartbeat, it was valid and renewed, and a close returned 200.
- **Cause:** with lapsing off, `getPositionDeadline` ignores the deadline, and the switch kept no record of an earlier lapse.
- **Fix:** the switch marks each lapsed position of a source, until its next report. A cold start keeps the source for that. Positions that no source has reported still become valid, since a site without a feed relies on that, and no heartbeat renews them.
- **Test:** `TestSwitchingLapsingOffRevivesNoPosition`.
