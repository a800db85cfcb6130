# The bridge and `receive` failed beside a node of the first release

- **Found by:** two model testers.
- **Symptom:** The MQTT bridge logged that it was connected, and forwarded nothing. `kernwick receive` exited at the first gap.
- **Cause:** That node has no `/v1/zones`, and the failed request ended each of the bridge's connections. It also rejects a cursor with a gap, and [the earlier fix](connectors2-7-receive-on-earlier-node.md) removed only `:handled`.
- **Fix:** A 404 for `/v1/zones` identifies that release. The bridge then warns and publishes no zone state, and the socket client sends gaps as bare IDs, as that release's own client did.
- **Cost:** Three more local requests for each such commit. After a wipe, that node still confirms the messages of a gap, as it always did.
- **Tests:** `TestNodeWithoutZonesIsForwarded`, `TestClientCommitsAtANodeThatParsesOnlyBareIDs`

## Status

Fixed. Fixes left to try: none known.
