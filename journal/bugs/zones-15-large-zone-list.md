# ZONES-15: a large zone list closed the links between voters

- **Found by:** a model tester of zones, positions and clearance.
- **Symptom:** with 130 closed zones and 3,000 robots without a position, a zone list at a follower got a 503, links closed, and the term changed.
- **Cause:** the reply named every robot in every zone, and exceeded the limit of one link message. The call was issued again on each new link.
- **Fix:** between gateways, a list has each name once and one bitmap for each zone and cause. Any reply above the limit becomes a 507. A gateway of an earlier release gets the long form, or that error.
- **Tests:** `TestZoneListNamesEachBlockingRobotOnce`, `TestOversizedReplyBecomesAnError`.

## A second cause: one stream of the list caused elections

- **Found by:** a model tester of the relays.
- **Symptom:** with one zone list stream, 100 closed zones and 1,000 robots whose positions lapsed and returned, the term changed in 11 of 11 runs on a loaded machine, and in 1 of 7 without the stream.
- **Cause:** the position report starts a clear period in every zone, and the list is withheld until all starts are committed. The leader evaluated every withheld watch after each commit: up to 100 × 100 × 1,000 robot checks on its event loop. One stream for each zone had the same quadratic cost.
- **Fix:** a withheld watch records the zones that it awaits, and is evaluated after the last of their commits. The log is unchanged.
- **Test:** `TestWatchesAreNotEvaluatedForEachClearPeriod`. With 200 zones, a list stream allocated as much as 172 evaluations of all zones, and now as much as 10.
