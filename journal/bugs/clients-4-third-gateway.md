# The example door stayed locked beside three healthy gateways

A model tester of the clients found it by pausing the first two of five.

- **Cause:** Each call timed out before its third attempt, and the next began with the same two gateways.
- **Fix:** A call that times out moves the preference behind the gateways that it has tried.
- **Test:** `TestCallsWithAShortTimeoutReachTheThirdGateway`
