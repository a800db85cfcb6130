# A skipped zone state became applied (clients-06)

- **Found by:** a model tester of the connectors.
- **Symptom:** an MQTT consumer answered a zone state with `ID:skipped`, and a zone was clear at `level=applied`. `PUT /v1/zones/handled` and `AcknowledgeZones` accepted such an ID too.
- **Cause:** the bridge dropped everything after the first colon, and the node dropped the marks of a skip and of a gap.
- **Fix:** the bridge takes only a clock reading as a suffix. The node refuses the ID of a skip or a gap, with 409 on the socket.
- **Cost:** none.
- **Tests:** `TestOnlyAnIDOfTheZonesTopicAcknowledgesAZoneState`, `TestZonesFollowAClosureWhileEntriesWait`.
