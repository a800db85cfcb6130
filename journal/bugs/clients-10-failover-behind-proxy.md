# Behind a reverse proxy, streams failed over after 4.5 s

A model tester of the clients found it with nginx and a paused gateway.

- **Cause:** The proxy answers the pings, and the remaining timeout assumed the longest heartbeat interval.
- **Fix:** The gateway states the interval of each stream, and the client derives its timeout from that. Up to 256 open streams get 250 ms, whatever they ask for.
  That left 4.5 s for further streams. While it has such a stream, the client now requests `/healthz` of that gateway every 250 ms, and ends the silent ones when a request times out.
  A first version used the streams' connection and ended all of them. A model tester of the fix showed that at 2 Mbit/s the answer queued behind a sender stream, which then never advanced (`TestUnansweredHealthRequestDoesNotAbortAStreamThatReceivesBytes`).
- **Cost:** Up to 1,024 comments a second on each gateway; beyond 256 streams, four requests a second from each client.
- **Tests:** `TestStreamBehindAProxyTimesOutAfterItsHeartbeatInterval`, `TestStreamOfABusyGatewayBehindAProxyFailsOverWithinTwoSeconds`, `TestStreamsOfAHealthyGatewayShareItsHealthRequests`
