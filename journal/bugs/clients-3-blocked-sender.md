# One rejected request blocked its sender for the life of the Client

A model tester of the clients found it by pausing a gateway during a publish that gateways reject themselves.

- **Cause:** A gateway's own rejection is not final, so no repetition could resolve the copy in the paused gateway.
- **Fix:** The client [cancels](connectors-1-late-repetition.md) the call, and a cancellation skips the gateway's checks. New sites no longer wait for each other.
  A request beyond the gateways' header limit fails unsent.
  A proxy with a lower limit also refused the cancellation, so that of a publish now carries its parameters in the body.
- **Tests:** `TestUnresolvedCallIsNeitherExecutedLaterNorBlocksItsScope`, `TestOversizedRequestIsRejectedUnsent`, `TestRequestThatAProxyRefusesDoesNotBlockItsSender`, `TestCancellationOfAPublishTakesParametersFromItsBody`
