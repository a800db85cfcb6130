# A wait returned an outdated answer at the watch limit

A model tester of the clients found it: 409 after 6 s for a zone that was clear after 0.5 s.

- **Cause:** The wait repeated the refused watch, and then returned its first read.
- **Fix:** Waits for a clearance or an outcome make a single read after each 429, four times a second.
- **Test:** `TestWaitsReadAgainWhileNoWatchIsFree`
