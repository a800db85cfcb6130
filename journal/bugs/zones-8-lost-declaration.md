# ZONES-8: a recovery left a zone open whose declaration was lost

- **Found by:** a model tester of zones. It was taken for fixed until every tester's script was run again.
- **Symptom:** a zone was declared and closed while a voter was down. After a recovery from that voter, a robot in the zone was current with the zone open. Declared again, the zone was open too.
- **Cause:** `recovery` closed only the zones of the recovered roster, and a robot takes each unlisted zone for open.
- **Fix:** while `recovery` holds any zone, it also closes each zone that the roster gains. The state then has `recovering` and lists the open zones,
  and a node keeps closed each zone of its previous state that is in neither list. Both need the [revised rules](../decisions/revised-rules.md).
- **Cost:** a zone that is really new must be released too, if it is declared during a recovery.
- **Rejected:** withholding the state while `recovery` stands. That would cover every robot, but would stop them all, and no zone could be clear meanwhile.
- **Second fix:** a node stores every zone that a state has closed, before its receipt, and starts from that list. Storing the latest state instead would cost a further write for each change.
  The C leaf has constant memory, so it reports no valid state while the state has `recovering`.
- **Its cost:** one record at the first closure of each zone. After a restart, an undeclared zone is closed even if it had been released. A robot with the C leaf stands still until the last release of `recovery`.
- **Failed attempt:** a node had no valid state with `recovering` until its disk had had one without. In the simulator a wiped robot was valid all the same, probably because it first got a superseded state.
- **Failed attempt:** a `max_staleness_ms` of 0 for every robot while `recovery` stands. Four system tests require a robot to be current then, among them `TestZoneStateFromALostHistoryIsNotCurrent`. That one also refuted the 0 for each robot whose registration is lost.
- **Third fix:** that 0 goes only to a robot of the second release, and one that has registered without any zone state since the resumption.
  It applies once a loss is declared under the revised rules, so a forgotten release stops no site at its upgrade. Go's `AllowsMotion` also refuses each zone that a state with `recovering` does not list as open.
- **Its cost:** those robots stand still until the last release of `recovery`, also in a zone that is already released.
- **Open:** until the zone is declared again, it is open for a Go program that missed its closure and reads only `Closed`, for one of the second release whose every registration is lost, until an upgraded relay [reports it](batch15-3-robot-upgraded-before-voters.md), and for the released C leaf, which reports no version. A node [remembers an empty disk](batch15-2-robot-wiped-during-outage.md) itself.
  If nobody declares it again, it opens with the last release of `recovery`.
- **Tests:** `TestZoneThatIsDeclaredDuringARecoveryIsClosed`, `TestUndeclaredZoneStaysClosedDuringARecovery`, `TestUndeclaredZoneStaysClosedAcrossARestart`, `TestLeaf/HasNoValidZoneStateInARecovery`,
  `TestWipedRobotHasNoValidStateUntilTheRecoveryIsReleased`, `TestRobotOfTheSecondReleaseHasNoValidStateDuringARecovery`, `TestUndeclaredZoneAllowsNoMotionDuringARecovery`.
  `TestUndeclaredZoneStaysClosedOnARobotThatMissedItsClosure` is an expected failure.

## Programs that have only the list of closed zones

A robot that was cut off before the closure has the same input as one whose ledger failed at that moment, and the recovered ledger is the same too. Neither can name the zone. A program must therefore read the open zones, or stand still.
A list of them on the socket would be a new feature, and would protect no existing program.

- **Fourth fix:** the socket, and with it the MQTT bridge, reports no current state while the state has `recovering`, as the C leaf does. `examples/robot` read only `Closed`, and now asks `AllowsMotion` too.
- **Its cost:** robots on the socket or on MQTT stand still until the last release of `recovery`, also after a forgotten release. One that acknowledges only current states blocks a clearance at `level=applied` until then, [as the examples did](t-apps-1-door-locked-during-recovery.md).
- **Test:** `TestSocketHasNoCurrentStateDuringARecovery`.

## Status

Fixed for upgraded robots on the socket, on MQTT and with `AllowsMotion`, for registered robots of the second release, and for empty disks.
It remains for a Go program that reads only `Closed`, for a robot of the second release whose every registration is lost, until an upgraded relay [reports it](batch15-3-robot-upgraded-before-voters.md), and for the released C leaf. The attempt that covered every robot failed. Fixes left to try: none known.
