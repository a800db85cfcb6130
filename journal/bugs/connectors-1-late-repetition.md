# The Go client executed an unresolved call at any later time

A model tester of the connectors found it twice: a publish was delivered again after its purge (CONNECTORS-1), and an outdated position report cleared a zone (CONNECTORS-2).

- **Cause:** The only way to learn that no copy of a call can still take effect was to repeat it, and the repetition executes it.
- **Fix:** `cancel=true` records a rejection under the call's nonce, unless it has a result. The client cancels instead of repeating. The nonce is that of the call itself, so the
  cancellation also stops a copy in a gateway of an earlier release. An equal `ReleaseZone` reuses the unresolved call's ID, and so no longer gets 412 for its own success.
  A supplied `CallID` now counts as an earlier copy, so only a final rejection is definite.
- **Cost:** A publish with an unknown outcome is no longer completed by the sender's next one. A new ledger operation.
- **Still open:** Until the gateways and all voters of the site are upgraded, the client repeats as before. Refusing instead would stop senders and feeds during an upgrade.
- **Tests:** `TestCancelledCallNeverTakesEffect`, `TestUnresolvedCallIsNeitherExecutedLaterNorBlocksItsScope`, `TestRetryOfAnUnresolvedReleaseSucceeds`, `TestOnlyAFinalRejectionHoldsForACallOfAnotherProcess`

## Status

Fixed once the gateways and voters are upgraded. Before that, an earlier release offers no cancellation: the client can only repeat the call, let it overtake later ones, or stop the sender. Fixes left to try: none known.
