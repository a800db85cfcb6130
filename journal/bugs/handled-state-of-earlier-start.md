# `PUT /v1/zones/handled` accepted a state of the previous start

- **Found by:** a model tester of zones, once.
- **Symptom:** a 204 where the manual promises a 409. The ledger ignores such a claim for clearance.
- **Cause:** `AcknowledgeZones` checked only that the ID was not ahead of the latest state.
- **Fix:** it also rejects an ID before the first state of this start.
- **Test:** `TestStateOfAnEarlierStartDoesNotCount`.
