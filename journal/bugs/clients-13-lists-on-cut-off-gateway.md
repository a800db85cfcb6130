# Lists did not leave a cut-off gateway

A model tester of the clients found it with `zones list` and `messages list`.

- **Cause:** The gateway answers 200 without the sites that it cannot reach, before the client tries another.
- **Fix:** If an answer shows no reachable site, the client asks all gateways, and takes the first that reaches one.
- **Cost:** Such a list takes up to 1.5 s longer during a real outage.
- **Test:** `TestListsLeaveAGatewayThatReachesNoSite`
