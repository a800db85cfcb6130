# Clearance watches never left a cut-off or removed gateway

A model tester of the clients found it by cutting the UDP traffic of a follower.

- **Cause:** The gateway kept the stream open with comments, and the client reported silence without reconnecting.
- **Fix:** The gateway ends the stream with a 503 once its last event has lapsed, after 1 s, or after 5 s if the ledger is distant. That also helps clients in other languages.
- **Failed attempt:** A timeout in the ledger watch itself also restarted the watches of waits, which `TestAClearanceWaitDiscardsResponsesThatWereQueuedDuringAPause` forbids.
- **Test:** `TestClearanceWatchEndsWhenItsLedgerFallsSilent`
