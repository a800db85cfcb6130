# A revoked token kept its stream for 4 s

Model testers of the clients and of the operator's tools found it (CLIENTS-15, OPERATOR-16).

- **Cause:** The token was checked only with a heartbeat.
- **Fix:** The check has its own timer.
- **Test:** `TestRevocationEndsAStreamBeforeItsNextHeartbeat`
