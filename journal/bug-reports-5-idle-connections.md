# Idle connections made the gateways' storage fail

A model tester found it by holding connections to `/healthz` up to the descriptor limit.

- **Cause:** The API had no limit on connections.
- **Fix:** It uses at most three quarters of `RLIMIT_NOFILE`. At the limit it closes the oldest connection without a token, then the oldest idle one, and then the new one.
- **Test:** `TestFullConnectionTableClosesAnonymousThenIdleThenNewConnections`
