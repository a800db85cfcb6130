# `applied` is stated, never inferred

## Problem

A cursor was a position plus exceptions: gaps, releases, a bare start, the ends of epochs. Each lost exception became a false `applied`, and the node and the MQTT bridge
each kept records from which they guessed what the application had read. That took 1,197 lines, delayed receipts by up to 5 s after a wipe, and left six known issues.

## Decision

A cursor lists ranges that are handled, skipped or missed. Its position only suppresses the handover. The inbox keeps the union of the presented ranges until their entries
are deleted, then keeps the handled ones, and claims `Applied` for their intersection with its `Delivered` runs. `internal/device/inbox/statement.go` has the table of outcomes.

A checkpoint's element is unchanged while an application handles everything: its former "released" serial already meant "all deleted messages after this are handled".

## Options

[A model review](../reviews/cursors.md) later changed the choices for `position` and `Release`.

| Question | Options | Choice |
|---|---|---|
| Sequences are sparse. What joins two `Advance` calls? | A predecessor in `ID`: exact, but `entry.ID` would no longer equal a parsed ID. Always joining: `Advance(1)`, `Advance(3)` would state 2. Never joining: a batch of over 16 sparse entries loses receipts. | Exact ranges, joined only beyond 32, and only where one call followed the other |
| Only handled ranges, as the model review proposed? | After a crash, a closure that was skipped on purpose would look unread, and be withdrawn | Skipped ranges too. They are also positive statements. |
| The `position` of a frame | Removing it breaks the usual loop. A run through the frame would be the node's statement, not the program's. | The entry as handled, and earlier frames as skipped, which the node does know |
| A bare ID of a gap equals the ID of a message that a wiped node can fetch | A suffix on the gap's ID: `tools/fault-check` parses the sequence of that ID, so users will too. Trusting a bare ID only in the start that handed it over: refuses a handled closure after a restart. | A zero before the sequence. Every number parser accepts it. |
| A `passed` notice for each unstated message, as proposed | It would follow every crash of a program that stores only IDs, for messages that it has handled, and would move such a cursor back | Only between two epochs of the cursor. The refusal in the runs is its durable record. |
| An unstated message that is not confirmed yet | `Delivered` lets a copied directory confirm what its cursor hides. `Refused` is false if the application has merely forgotten. | `Skipped`, which confirms nothing |
| `Release` | Keeping it keeps two ways to speak of one entry, which was connectors2-4 | Removed. The socket answers 410 and names `ID:skipped`. |

## What remains

- An application that omits `Skip` states the omitted entry once its sender has over 32 ranges. An MQTT consumer that sends the bare ID of an entry that it has not handled states it.
- A bare ID that an earlier release stored may be that of a gap or a release. It now states its message, which matters if the node is wiped while that message is retained.
- A program that stores only its last ID loses the receipts of its earlier uncommitted messages at a crash, and the node withdraws the `safety` ones.

## A confirmed zone state must be readable

A node that confirmed a state together with a later gap showed no state, while the receipt cleared the zone. With 375 robots, 200 zones and closures with payloads,
`lab sim --tick 1ms` reported 8 `moving_robot` violations in seeds 1 to 6, and now reports none. The P5 violations from the full radio remain, 24 to 40 in each run.
The node and the C leaf now keep the last delivered state, and mark it as outdated. A state that was stored before a restart and resolved after it had the same fault.

**Released robots keep the bug.** It needs an application that runs out its last permit although a later answer is not current; the released examples stop at once.
A relay could withhold a receipt that comes with a gap, but the gap can also follow the receipt before the application has asked. Full protection needs the relay to send
a state's gap only after the next state's payload, or to count a released robot's receipt only after its last permit. Neither is built.

This is state-gap among the known issues. Its expected failure, `TestRobotOfAnEarlierReleaseCanReadTheClosureThatItConfirms`, runs the present node without deltas, and hides an outdated state from the application as a released node does.
The robot's disk stalls while it gets the closure and then misses 1.2 s of later states. If the stall ends 75 to 150 ms after its return, the zone is clear while the application has about 0.3 s of its permit left.

## Changed checks

| Test | Now |
|---|---|
| inbox: `cursorwait_test.go`; daemon: `TestFirstEntryFollowsTheSyncOfItsSubscription`; `TestHangingDiskDelaysTheFirstEntryOnlyUntilTheTimeout`; `TestWipedNodeWaitsForTheCursorOfASocketProgram` | The waits are gone. Late cursors: `TestAppliedIsClaimedOnlyForStatedEntries`, `TestLateCursorWithdraws...`, `TestWipedNodeConfirmsWithoutAProgram` |
| inbox: `missed_test.go`, `unverified_test.go`, `lost_cursor_test.go` | The same faults in `statement_test.go`. A recovered tail is refused instead of skipped, and its notice comes at once. |
| inbox: four `TestBareIDApplies...` of `full_disk_test.go` | `TestClosureThatWasHandledOnAReadOnlyDiskIsAppliedAfterARestart`. It handles one closure, since a bare ID no longer states the one before. |
| `TestGoldenUpdateAndMissedRecordsAreRecovered` | The application presents its handled ranges first. The gap still comes only from the stored record. |
| `TestMessageInTheGapOfALateCursorIsNotDelivered` (K5) | `TestLateCursorEndsTheClearanceOfItsGapAndNeverAppliesIt`. `delivered` stays, and means stored and decoded. |
| The tests of `Release`, in the root package, `local` and `examples/python` (connectors2-4) | `applied_test.go`, `TestPositionOfAFrameStatesNoEarlierFrameAsHandled`, `TestCursorStatesOnlyTheEntriesThatItIsGiven` |
| The bounds of gaps and epochs in `cursor_test.go` | `TestFullCursorJoinsOnlyRangesThatFollowedEachOther` |
| `TestPositionDoesNotApplyAnEarlierEpochAfterAWipe` | Expects a refusal and a notice instead of `pending` |
| `TestUnmarkedInboxOfAnotherNodeConfirmsNothing` | It ended by expecting a receipt for a message that the application never got. It now requires that there is none. |
| mqttbridge: the history tests of `gap_test.go`, `epochranges_test.go` | `TestMessageInAGapOfTheConsumerIsNotAppliedAfterTheLossOfNodeBridgeAndBroker`, `TestResetConsumerGetsAGapNoticeOnlyFromTheBridge` |
| Both `released_node_test.go` | Deleted with the support of older nodes behind a newer bridge or `receive` |
| `TestSkippedOrRefusedStateEndsTheEarlierOne` | It asserted the bug. `TestSkippedOrRefusedStateMakesTheEarlierOneOutdated` |
| `undeclared_zone_test.go`, `recovering_zones_test.go`, `TestSocketHasNoCurrentStateDuringARecovery`, the C leaf's `HasNoValidZoneStateInARecovery` | No state is "recovering" any more. The hold: `TestNoRobotMovesUntilTheSiteResumes`, `TestRobots/PythonAcknowledgesAStateDuringARecovery` through the socket, and `TestLeaf/HasNoValidZoneStateInAHeldSite`. |
