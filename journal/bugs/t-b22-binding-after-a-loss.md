# t-b22-1 to t-b22-4: after lost history, a copy took a robot's key

A model tester of the fixes to the [machine binding](k2-copied-key.md) found these on real processes. In the first three, the gateways lost their disks, and a copy later cleared the zone of the paused robot.

## t-b22-2: a copy without an ID overtook the robot

- **Cause:** a regression of `badee431`. The delay of a first binding held back only starts with an ID. A copy without one asked later, registered first, and became the original.
- **Fix:** while the leader has delayed a member's start with an ID in the last 5 s, it also delays those without one, until the key is bound. No committed entry changes.
- **Cost:** a robot that is downgraded during that delay registers up to 5.5 s later.
- **Regression (t-final-2):** a model tester of this fix let a copy with an ID ask first after an ordinary cold start. The robot, which had none, waited behind it and lost its key.
  A start from the address of the last known one no longer waits. Test: `TestKnownRobotWithoutAnIDDoesNotWaitForADelayedCopy`. The tester's script passes.
- **Test:** `TestStartWithoutAnIDDoesNotOvertakeADelayedBinding` failed without the fix.

## t-b22-1: the copy kept the binding after the duplicate had ended

- **Cause:** the end of a duplicate dropped the binding only if the original had a lower incarnation. Incarnations of two histories have no order.
- **Fix:** under the revised rules, the repeated capabilities of an original that is current and has registered only in a lost history replace a binding to another ID.
- **Rejected, not built:** dropping the binding at the end of the duplicate. After a restore it may be the robot's own, and the key would be free for a moment.
- **Test:** `TestOriginalOfALostHistoryRegainsItsKeyWhateverItsIncarnation` failed without the fix.

## t-b22-3: a copy registered before the settings

- **Cause:** the wiped ledger of a fleet that `77f2f04` created starts without settings, so the revised rules and the [skip of incarnations](t-b19-3-copy-shares-incarnation.md) applied about 0.2 s too late.
- **Fix:** once every voter is upgraded, a leader without settings answers a registration through an upgraded relay with `unavailable` in the 3 s after a resumption. The bound keeps a missing voter from stopping every start.
- **Cost:** such a ledger's first registrations wait for its settings, for at most 3 s.
- **Test:** `TestResumedLedgerRegistersNoStartRightBeforeItsSettings` failed without the fix.

## t-b22-4: the only robot is a duplicate after a restore

- **Symptom:** a robot starts after a wipe, and a backup with a higher incarnation is then restored. The robot blocks its zone as a duplicate.
- **Cause:** `isRegistrationLost` recognizes only higher incarnations.
- **Failed attempt:** `isRegistrationLost` accepted any other incarnation of a member that has not registered since the resumption. The expected failure passed.
  But after an ordinary cold start, a delayed receipt of an earlier start then declared a loss and voided every position. By reading, it also made that start the current one.
  The ledger cannot tell the robot's start from such a one, or from an original whose copy registered before the backup.
- **Tests:** `TestReceiptOfAnEarlierStartClearsNoZoneAfterAColdStart` fails with that attempt. `TestOnlyRobotIsNoDuplicateAfterARestoreWithAHigherIncarnation` is an expected failure.

## Status

t-b22-3 is fixed, t-b22-1 and t-b22-2 are partly fixed, and t-b22-4 is open. A copy that asks first while the robot is off or silent after the loss still takes the key, until a duplicate ends for the robot or an operator runs `members confirm`.
`TestRobotThatWasSilentAfterALossIsTheOriginal` is an expected failure.

A model tester showed two more cases, against which no fix was tried. Of two machines with IDs, the first to repeat its request after the delay wins (t-final-1, 4 of 7 runs);
`TestDelayedBindingGoesToTheMachineThatAskedFirst` is its expected failure. A copy without an ID still overtakes the robot in 4 of 12 runs of t-b22-2's case (t-final-3), with or without a change of leader.
Probably both requests wait for the first leader, which sees them in any order. Without the delay, the first that it sees would win too, so the delay was kept.
`TestCopyWithoutAnIDThatStartsWithTheRobotIsNotTheOriginal` has an expected failure for that order, and one for a change of leader. The copy is refused if one leader gets the robot's request first.

These remain by reading, and were not run:

- The copy keeps the binding if the ledger adopts the robot's start without a duplicate, or the robot has no ID.
- A ledger that gets no settings within 3 s, such as one with a missing voter, skips no incarnations.
- `withdrawGuaranteeOfCopy` and `precedesBinding` still compare incarnations of different histories.

Fixes left to try: the binding in the roster; withdrawing the stop guarantee whenever a duplicate ends for an unregistered start.
