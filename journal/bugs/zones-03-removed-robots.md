# A report undid `off_site`, and a removed robot had the wrong cause (zones-03; user-05, 10)

- **Found by:** a model tester of zones, and one who followed the manual.
- **Symptoms:** a delayed report, or one that named a transferred robot once more, blocked every zone until the removal was repeated. A removed robot blocked as `positions_stale`, whose remedy never helps.
- **Causes:** any report ended the statement for good. The cause of the position took precedence.
- **Fixes:** the statement stays, and the robot blocks only while a report with a later ticket gives it a valid position. `removed` and `duplicate` take precedence.
- **Cost:** none.
- **Tests:** `TestReportOfARobotThatIsOffSiteCountsOnlyWhileItIsValidAndFollowsTheRemoval`, `TestRemovedRobotWithALapsedPositionBlocksAsRemoved`.

## Leads of the same tester

| Lead | Result |
|---|---|
| A refused machine counted as heard, so its silent holder was not suspended | Neither its sightings nor its presence count: `TestRefusedMachineDoesNotKeepTheSilentHolderFromBeingSuspended` |
| A delayed report about a removed robot ended the parking of a new one with its name | Only a ticket from after the enrollment does: `TestDelayedReportAboutARemovedRobotDoesNotUnparkItsSuccessor` |
| A transfer ignored `reports_position` | It is refused: `TestClassImpliesReportsPositionOnlyIfItDeclaresIt` |
| `--positions-never-lapse` revives the position of an enrollment | Intended, since a site without a feed has no other. The manual now says so. |
