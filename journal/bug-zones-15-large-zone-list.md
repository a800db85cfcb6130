# ZONES-15: a large zone list closed the links between voters

- **Found by:** a model tester of zones, positions and clearance.
- **Symptom:** with 130 closed zones and 3,000 robots without a position, a zone list at a follower got a 503, links closed, and the term changed.
- **Cause:** the reply named every robot in every zone, and exceeded the limit of one link message. The call was issued again on each new link.
- **Fix:** between gateways, a list has each name once and one bitmap for each zone and cause. Any reply above the limit becomes a 507. A gateway of an earlier release gets the long form, or that error.
- **Tests:** `TestZoneListNamesEachBlockingRobotOnce`, `TestOversizedReplyBecomesAnError`.
