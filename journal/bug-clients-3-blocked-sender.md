# One rejected request blocked its sender for the life of the Client

A model tester of the clients found it by pausing a gateway during a publish that gateways reject themselves.

- **Cause:** A gateway's own rejection is not final, so no repetition could resolve the copy in the paused gateway.
- **Fix:** The client [cancels](bug-connectors-1-late-repetition.md) the call, and a cancellation skips the gateway's checks. New sites no longer wait for each other.
  A request beyond the gateways' header limit fails unsent.
- **Still open:** A proxy with a lower header limit also refuses the cancellation. That blocks the sender if another copy of the oversized request got no answer.
- **Tests:** `TestUnresolvedCallIsNeitherExecutedLaterNorBlocksItsScope`, `TestOversizedRequestIsRejectedUnsent`
