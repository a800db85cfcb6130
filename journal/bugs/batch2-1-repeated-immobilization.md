# The client repeated an immobilization that a move had contradicted

- **Found by:** a model tester of the clearance fixes. No release had the bug.
- **Symptom:** a robot changed zone while `members immobilize` waited in a cut-off gateway. It then counted as immobilized, and its new zone was clear without its confirmation.
- **Cause:** the [order of calls](clientfixes-1-delayed-transfer.md) answered 412 with a `call_time` before the ledger could answer 409, and the Go client repeated the call with that time.
- **Fix:** an immobilization that is older than the robot's last start or move gets a 409 without `call_time`. A 410 for such a call has none either.
- **Cost:** a caller whose clock is behind by some duration gets the 409 for that duration after each start or move.
- **Test:** `TestImmobilizationFromBeforeAStartOrMoveGetsNoCallTimeForARetry`. It replaces two cases of `TestCallFromBeforeALaterChangeIsRefused`, which expected the retry.
