# The positions of a feed with a high latency lapsed

- **Found by:** a model tester of the clearance fixes. No release had the bug.
- **Symptom:** a Go feed without `AsOf`, with a `ttl` of 2 s and a round trip of 110 ms between its gateway and the ledger, left all zones `positions_stale` a third of the time.
- **Cause:** the client [read the ledger's time](k12-delayed-position-report.md) three times whenever a reading took over 200 ms, and the `ttl` counts from the start of the call.
- **Fix:** it repeats a reading only if that took 200 ms longer than the previous one for the site. A reading also takes [one round trip to the ledger](batch2-2-time-reading-renewed-positions.md) instead of two.
- **Cost:** a report without `AsOf` still takes three round trips to the ledger, where the releases took two at most. With `AsOf` it takes two.
  At a round trip of 220 ms, with 0.7 s between calls, 13 of 300 clearances were still `positions_stale`; at 110 ms none of 218.
- **Test:** `TestConstantHighLatencyCausesOneClockReadingPerReport`
