# BATCH15-2: a lost zone was open for a robot that was wiped during the outage

- **Found by:** a model tester of the third fix of ZONES-8.
- **Symptom:** a robot started with an empty disk before `sites recover`. It then had a valid state in which a lost, closed zone was open.
- **Cause:** it got a retained state of the lost epoch just before it registered, so the ledger took its disk for intact.
- **Fix:** the node decides itself. Before it asks for its first state, it sets a flag in its start record, which it clears once it is ready with a state without `recovering`. With the flag, no state with `recovering` is valid.
  The flag outlasts a restart, a change of relay and a further cold start of the voters. No entry of the ledger changes.
- **Cost:** a new or wiped robot also stands still at a site that has left a zone closed by `recovery` since before its upgrade, until that zone is released.
  The cleared flag has no sync of its own, so a robot that crashes before the next one and restarts in a recovery stands still too.
- **Test:** `TestRobotThatIsWipedDuringTheOutageHasNoValidStateUntilTheRecoveryIsReleased`.

## Status

Fixed. Fixes left to try: none known.
