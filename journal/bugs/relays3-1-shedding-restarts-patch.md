# Throttled gateways restarted a C leaf's patch until it expired

A model tester of the relay fixes throttled every gateway of a C leaf to 5 Mbit/s. A patch of 4 MB never arrived, and the `safety` message behind it waited for the whole retention.

**Cause.** A regression from [the fix of RELAYS-6](relays-6-throttled-gateway-keeps-transfers.md). Each gateway closed the link every 3 s, and the leaf does not resume a transfer.

**Fix.** A gateway never sheds a transfer that began in the first 3 s of its link.

**Cost.** A robot that connects to a throttled gateway with a patch pending finishes it there.

**Test.** `TestThrottledGatewayKeepsThePatchOfALeafThatHasJustConnected`.
