# The bridge's status permitted motion in a clear zone (zones-01)

- **Found by:** a model tester of zones.
- **Symptom:** a robot without `zone_state` that followed the status rule could move for up to 875 ms after a clear answer.
- **Cause:** each status was valid for 1 s, also at a staleness of 1,999 ms, and the ledger waits 2.04 s. The guides named no limit.
- **Fix:** the deadline is at most 2 s after the bridge was last current with nothing left to forward. A node announces that with an extension bit, and the ledger waits for 3 s without it.
- **Cost:** a silent robot without `zone_state` that is a C leaf or runs an earlier release delays a door by 3.06 s instead of 2.04 s.
- **Tests:** `TestStatusEndsAtTheDefaultMaxStaleness`, `TestDoorWaitsLongerForANodeWhoseBridgeHasNoStatusLimit`.
