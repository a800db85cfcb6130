# A delayed report restored its source's longer ttl

- **Found by:** a model tester of the zones.
- **Symptom:** A feed went from a `ttl` of 1 h to 2 s. The older report arrived last, and heartbeats then renewed by 1 h.
- **Cause:** The source stored the `ttl` of the last applied batch.
- **Fix:** If a batch may be older than the last one with a `ttl`, the source keeps the shorter of the two, and the batch itself renews by that. A second model tester found that the first version lacked the latter (`TestDelayedHeartbeatRenewsByTheShorterTTL`). This is one of the [revised rules](../decisions/revised-rules.md).
- **Cost:** None measured.
- **Tests:** `TestDelayedBatchDoesNotRaiseTheTTLOfItsSource`
