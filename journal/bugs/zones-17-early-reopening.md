# ZONES-17 = HISTORY-7: the payload of a release that left the zone closed was sent later

- **Found by:** two model testers, of zones and of recorded histories.
- **Symptom:** robots got the reopening of an early release after closures that were newer than it.
- **Cause:** `releaseZone` stored every payload, against the manual.
- **Fix:** only the release that opens the zone sets the reopening. `TestRobotWithoutZoneStateNeedsThePayload` required the old behavior; see [changed checks](../reviews/changed-checks.md).
- **Test:** `TestPayloadOfAReleaseThatLeavesTheZoneClosedIsNeverSent`.
