# Idle connections made the gateways' storage fail

A model tester found it by holding connections to `/healthz` up to the descriptor limit.

- **Cause:** The API had no limit on connections.
- **Fix:** It uses at most three quarters of `RLIMIT_NOFILE`. At the limit it closes the oldest connection without a token, then the oldest idle one, and then the new one.
- **A gap in the first fix:** A model developer followed a lead and filled the table with idle authorized connections. A connection has no token until its first request, so each new one evicted the previous: 4 of 5 simultaneous ones were closed. Idle connections now go first while those without a token hold less than a quarter of the table.
- **Cost:** Callers without a token can displace idle connections from that quarter. A burst above it still evicts its own oldest connections.
- **Tests:** `TestIdleConnectionsLeaveAQuarterOfTheTableToNewOnes`, `TestFullConnectionTableClosesAnonymousThenIdleThenNewConnections`
