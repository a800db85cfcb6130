# ZONES-7: a report behind a long queue looked fresh after a pause

- **Found by:** a model tester of zones, positions and clearance.
- **Symptom:** a report with a `ttl` of 2 s waited 5 s in a paused gateway, behind 3,500 publishes. It counted as fresh, and a zone was clear.
- **Cause:** `stallMonitor` forgot a pause after 4 ticks, whether or not the server had read what the pause had queued.
- **Fix:** the listener and each connection keep the pause until `poll` finds their socket empty, and for 4 ticks more. A connection inherits it from the accept queue. The ticks yield to other goroutines, so they do not overtake waiting handlers. One flag for the whole server was rejected: a single connection that nobody reads would make every later report old. The cost is that reports are dated before a pause for at least 400 ms after it, instead of 200 ms.
- **Test:** `TestStallAppliesUntilTheBacklogOfASocketIsRead`.
