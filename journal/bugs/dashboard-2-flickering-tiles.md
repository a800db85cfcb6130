# DASHBOARD-2: tiles alternated with UNKNOWN

- **Found by:** a model tester of the dashboard.
- **Symptom:** After one delayed request, the tiles alternated with UNKNOWN four times a second until a reload.
- **Cause:** The wait of the request shortens the validity of every event of its stream, and the page kept that stream.
- **Fix:** A stream is replaced once one of its states has lapsed.
- **Test:** `TestStreamWhoseRequestWasDelayedIsReplaced`.
