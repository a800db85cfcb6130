# A position counted beyond what it could state (tcore-06, 07)

- **Found by:** a model tester of the core.
- **Symptoms:**
  - tcore-06: a zone that was declared and closed before the next report was clear around a robot that could move in it.
  - tcore-07: after `--positions-never-lapse`, a robot's own position outlasted its restart.
- **Causes:** a report that could not list the zone counted as outside it. The grant of a key lapsed only entries that still had a deadline, and only while the class reported itself.
- **Fixes:** each entry keeps the index of its ticket. For a zone that was declared after that, the robot counts as being anywhere, with the cause `positions_stale`. An entry also records that it is the robot's own, and a grant lapses every such one.
- **Cost:** until its next report, a robot blocks a new zone unless it confirms. In a site without a feed that lasts until `members move`.
- **Tests:** `TestPositionFromBeforeTheDeclarationOfAZoneDoesNotPutARobotOutsideIt`, `TestOwnPositionLapsesWithTheNextStartWhateverTheSettingsHaveBecome`.
- tcore-05 is the [delayed report about a removed robot](zones-03-removed-robots.md#leads-of-the-same-tester).
