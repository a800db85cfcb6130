# record5-4: a restarted relay forgot its fallback gateways

- **Found by:** a model tester of the core.
- **Symptom:** the fallback gateways in a relay's `node.yaml` had been replaced. Its site's only gateway failed, and the relay restarted. It and its robots then stayed stale, although the ledger had a quorum.
- **Cause:** the relay kept [the current list](review-7-stale-fallback-gateways.md) only in memory.
- **Fix:** it stores the list in `fallbacks-ID.log`, which earlier releases ignore. A wiped relay has only its `node.yaml`, as a wiped device does.
- **Regression (batch10-2):** a model tester of the fix found that the stored list overrode an edit of `relays`. It now applies only with the configured list beside which it was stored (`TestEditedFallbacksReplaceTheStoredOnes`).
- **Cost:** one write for each change of another site's gateways.
- **Test:** `TestRestartedRelayKnowsTheGatewaysThatReplacedItsFallbacks`.
