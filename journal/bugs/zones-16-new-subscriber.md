# ZONES-16: standing payloads were unavailable after `zone_state` was declared

- **Found by:** a model tester of zones, positions and clearance.
- **Symptom:** a current robot had `available: false` for a payload that it had received before the declaration.
- **Cause:** a device deletes payloads that no state lists, and the ledger did not send them again.
- **Fix:** new subscribers are sent the payloads of the standing closures again.
- **Nearby:** the same tester suspected `zoneTable.urgent`, which outlived a command while publication was deferred although snapshots lack it. Voters could then differ in the required targets. It is now cleared.
- **Test:** `TestNewSubscriberGetsTheStandingPayloadsAgain`, `TestDeferredPublicationLeavesNoStateOutsideSnapshots`.
