# Behind a reverse proxy, streams failed over after 4.5 s

A model tester of the clients found it with nginx and a paused gateway.

- **Cause:** The proxy answers the pings, and the remaining timeout assumed the longest heartbeat interval.
- **Fix:** The gateway states the interval of each stream, and the client derives its timeout from that. Up to 256 open streams get 250 ms, whatever they ask for.
- **Cost:** Up to 1,024 comments a second on each gateway.
- **Still open:** A status, peer or sender stream that opens behind a proxy while its gateway has more than 256 streams still needs 4.5 s.
- **Test:** `TestStreamBehindAProxyTimesOutAfterItsHeartbeatInterval`
