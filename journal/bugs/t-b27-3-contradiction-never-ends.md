# t-b27-3: overlapping sources never ended a contradiction that had no time

- **Found by:** a model tester of the fix of [t-b25-2](t-b25-2-delayed-report-across-switch.md), which caused the case of the upgrade.
- **Symptom:** a position was contradicted under the second release, or had lapsed when an administrator sent `ttl: none`. Two trackers whose reports always overlap then kept naming the robot in the same zone, but it stayed lapsed and blocked every zone.
- **Cause:** none of those reports is current, and any other ends a contradiction only if it was issued after a `ContradictedAt` that is not zero. Both cases left it zero.
- **Fix:** `migratePositions` and `keepPositionsLapsed` set it to the time of their entry. Every report that was applied before had arrived by then, so one that is issued later is newer than all of them.
- **Cost:** none.
- **Tests:** `TestOverlappingSourcesEndAContradictionOfTheSecondRelease` and `TestOverlappingSourcesRestoreAPositionThatLapsedBeforeTTLNone`. In the tester's script, the third report restores the position in both cases.

## t-b28-2: the same after a cold upgrade

- **Found by:** a model tester of that fix. It was no regression.
- **Symptom:** a robot changed zone while the voters of the second release were down for the upgrade. Two overlapping trackers never restored its position.
- **Cause:** that release's cold start erases the times of a position. The first report had an `as_of` from before it, so it contradicted the position, and copied the erased time of 0.
- **Fix:** without a stored arrival, `ContradictedAt` is the time of the entry. No cost.
- **Test:** `TestOverlappingSourcesRestoreAPositionThatChangedDuringAColdUpgrade` fails without it. In the tester's script, the fourth report restores the position.

## Status

Fixed.
