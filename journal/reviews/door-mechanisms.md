# Model review: own positions, clear periods and duplicates

The reviewing model wrote none of these mechanisms. It wrote the fixes below, which have had no second review.

## What failed

| Find | Fix | Test |
|---|---|---|
| **Any leaf could replace its tracker's position, and state a lookahead,** with no operator's consent. The same call through the API needs a token that the manual ranks with `admin`. | A class needs `reports_position`, which is off by default | `TestRobotClearsNoZoneByItsOwnReportUnlessItsClassMay` |
| **A copy's report outlived the copy.** It got the key of a silent original, and reported another zone with a long `ttl` and a lookahead. After `members confirm` the original moved in its own zone, which did not wait for it. | The position of such a class lapses whenever a start gets the key. That also covers a robot that was carried elsewhere while it was off. | `TestReportOfACopyDoesNotCoverItsReturnedOriginal` |
| The manual's first fence between two histories is a feed that leaves the old one. A robot that stays there keeps reporting itself. | The stated limit names that case | |

Lapsing at the registration would also be safe, but every door would wait for the 4 s in which the robot can neither confirm nor report.

## What held

- **By new tests:** reports through a voter, a relay and a fallback gateway; a ticket from before a recovery or a restore; a parked robot; excluded voters that a robot of the new history reaches; the socket, with bad input.
- **By existing tests:** a delayed report stands beside a later one; a copy beside its running original reports nothing.
- **By reading:** a clear answer needs the commit of its period and a new evaluation of the committed state, so a wrong prediction adds only an audit record.
  A registration resets the dated first request, so a dead start's late registration makes no false duplicate.
- **Not attacked:** the second suspension, the limit on a slow path, and a new leader's wait for registrations.

A witness that has missed a repeated clock challenge counts for a shorter time than before. If it returns just as all voters pause, the proof may not wait for it. That was not reproduced.

## Changed checks

| Check | Verdict |
|---|---|
| The key lock's model skipped a machine that has not registered | Weaker than needed. It now requires that the lock stays with the latest start meanwhile. |
| `early_stop_guarantee` may count from a restart | Right. The registration revokes the leases and cannot precede the start, as the manual says. `moving_robot` still checks the motion. |
| A parked robot needs no receipt | Right. `moving_robot` precedes that exemption, `park lease` checks its leases, and a message checks the lease of a parked target. |
| **New, and weaker:** a duplicate must block after 4 s, plus 2 s for each fault of a relay or voter in that time | [The 4 s were no promise](../bugs/random-4-late-duplicate.md#what-is-promised). Without such a fault nothing changes, and no exemption for a clone is longer. `TestZoneRules` has both bounds. |
