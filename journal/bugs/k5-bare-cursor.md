# A wiped node confirmed a message that the application got only as a gap

This was [known](../decisions/cursor-gaps.md), and a model tester of histories showed it on real processes: a cursor of bare IDs had the same text as one without gaps.

A cursor that a program has advanced entry by entry now ends with `ID:handled`, and every frame has such a `position`. A bare ID, or one given to `NewCursor`, vouches only for
what the node has handed over from its present disk. At each subscription, commit or release:

- The messages that the disk still lacks are claimed as skipped, so they stay `pending`. A refusal would be wrong for a message that the program did handle.
- Those that are confirmed and unread are never applied. The node withdraws the confirmation of a `safety` message among them, which ends its clearance.

Three related holes are closed. After a restart, every stored message counted as read; a marker in the log now shows which ones arrived while no application had subscribed.
A cursor's gap was stored only with the next commit, so a restart confirmed its messages; it now precedes them. A 17th gap in 17 epochs was dropped; it now becomes a bare ID.

**Cost.** After a wipe, messages before a bare ID are not confirmed again, so the clearance of a message needs a new closure. That includes cursors stored by earlier releases.
A withdrawn message is `refused` if the ledger got no earlier receipt for it.

**A late cursor.** A node with an empty inbox claims its messages as skipped until it gets a cursor, learns that this is its first start, or has been attached for 5 s.
Zone states and closure payloads are exempt. So a wiped node without an application confirms 5 s later. Tests: `internal/device/inbox/cursorwait_test.go`.

**What remains.** A cursor that comes after those 5 s finds the message `delivered`, which is final.
In one history the program presents a cursor with a gap at time T. In the other it never starts. The node has the same disk and input until T, however late T is.
Waiting in both lets a message that is stored and decoded on a healthy peer end as `expired`, and blocks its zone, as the failed attempt below shows.

**Checker.** A replaced disk excused every receipt for an earlier message. The simulator now records what each replaced disk held, and only that excuses one.
It draws no late cursors: its applications have no decoder, so a message behind one of their gaps can never be fetched.

Tests: `TestBareIDDoesNotApplyAGapAfterAWipe`, `TestCursorThatDropsAGapDoesNotStateThatItIsHandled`, and `internal/device/inbox/unverified_test.go`.

## Model review

A model review that did not write the argument read the code, and ran nothing. The fixes are untested.

**The remainder is not proved.**

- **Late cursor:** the inputs differ. A wiped node gets an incarnation above 1 in `Registered` although its disk is new. Such a node can withhold its claims until the first subscription or commit
  (`inbox/uplink.go`, with a marker as in `unverified.go`). Cost: a wiped node whose application never starts stays `pending`.
  The present receipt does mean that the message is stored and decoded. What fails is that the application can read it.

**Failed attempt.** A node with a new disk and an incarnation other than 1 claimed its messages as skipped until the first subscription.
`TestWipedRobotIsReadyOnlyWithEveryRetainedSafetyMessage` and `TestWipedRobotIsNotReadyWithoutTheSafetyMessageOfAnUnreachableSite` then failed in 6 cases: a wiped node without a subscriber
never confirmed again, and blocked its zone. It was undone. `TestMessageInTheGapOfALateCursorIsNotDelivered` is an expected failure.

## A cursor of a lost history

A cursor at a lost message also covered the recovered tail of the epoch before it, so a wiped node reported that tail as applied. The same review proposed the fix.

A cursor now keeps its last entry of each of 8 earlier epochs, and `ID:handled` speaks only for its own epoch. The inbox stores the ranges between them before it fetches their messages, and claims those as skipped.
The existing ranges could not express that: they cover the same sequences in all earlier epochs, and a lost history reuses sequences.

**Cost.** Up to 8 further elements for each sender in a cursor and in a frame. After a wipe, messages of older epochs are not confirmed again,
nor are those at the end of an epoch for which the program skipped `Advance`.

**The gap notice.** The tail at first stayed `pending` without a notice. Each message names its predecessor, so a subscriber whose position lies between the two is in a lost history.
If that predecessor is in a stored range, the subscriber now gets a notice before the message, in the message's epoch. Once it commits the notice, the node refuses the part of the tail that it still has or fetches.

**What remains.** The tail stays `pending` without a notice until its sender's next entry. There is none if the cursor has a bare ID at or after the tail.

Tests: `TestWipedRobotWithACursorOfALostHistoryDoesNotConfirmTheRecoveredTail`, `TestPositionDoesNotApplyAnEarlierEpochAfterAWipe`, and `internal/device/inbox/lost_cursor_test.go`.
`TestWipedRobotWithACursorOfALostHistoryGetsAGapNotice` covers the notice.

## Second model review

A model review that did not write the argument ran nothing for it, so its proposals are untested.

**The argument for a late cursor holds for one that comes after any finite wait.** The receipt is then still true by the brief: the message is stored and decoded. It does not cover:

- **A restart within the 5 s.** The node can store that its wait has not ended, and wait again.
- **A rolled-back disk.** A node that stores its last incarnation can see that the ledger's is further ahead, if it has restarted since that copy. It can then wait as a wiped node does.

## Restarts and rolled-back disks

Both proposals were built. A record has the last incarnation that finished its wait, whether a wait is in progress, whether an application has used the disk, and whether the node was stopped in order.
The incarnation alone misses a copy of a running node, which equals the disk after a crash. So a node with an application also waits after a crash.

The first version withheld every claim of such a start. A relay needs the earlier ones to find where a lost history ends, and a rebooted robot would have confirmed its stored closures late.
Only the messages that follow the record in the log now wait.

The new tests showed four more holes, which are closed:

- A bare ID or a cursor of a lost history that came within the wait, but after its messages, left them `delivered`.
- `kernwick node` recorded its own tracking of unread entries as a subscription. After a restart, a bare ID therefore made unread messages `applied`.
- A cursor of a lost history got no gap notice if it came after the tail,
- or if the next entry was a gap. The third case that this entry used to list, a tail that is committed first, did not show in its test.

**Cost.** After a crash, and at the first start of this release, the receipts of new messages wait until the application subscribes, or for 5 s. After any other start they wait for the registration, also for at most 5 s.
Each start writes up to four records of about 30 B.

**Tests.** `TestRestartDoesNotEndTheCursorWait`, `TestStartWaitsForACursorIfItsDiskMayBeRolledBack`, `TestTrackedEntriesStayUnreadAcrossRestarts`, `TestRecoveredTailGetsAGapNoticeBeforeTheNextEntry`, and three named `WithinTheCursorWait`.
The tester's script holds without the fix too, because a node now delays a quick restart. With the cursor 2.3 s later, it shows `delivered` before the fix and `refused` after it.

## Model review of the final argument

**The proof for a cursor that follows the wait holds.** The two remaining rollbacks are not proved: a wait at every start is bounded, and no finished run shows that it breaks a promise.
The reviewing model did not write the argument, and ran nothing for it.

## Failed attempt: a wait at every start

Only a device's first start ended the wait at its registration. The variant was run on real processes, twice with and twice without it: a robot stopped in order, started, became ready, and had no subscriber yet.

| Message | Without the variant | With it |
|---|---|---|
| `normal`, from another site, with a retention of 2 s | `delivered` after 0.1 s | `refused`, and the publish failed |
| `normal`, from its own site | `delivered` within 0.1 s | `delivered` after 4.3 s |

So it extends [batch12-1](batch12-1-cursor-wait-outlasts-retention.md) from wipes and crashes to every restart. It was not kept. In `lab/systemtest`, only `TestCopyThatStartsAsItsOriginalReturnsClearsNoZone` failed with it,
and 300 random simulations had no new violation.

## Status

Fixed for restarts, rolled-back disks and timely cursors. Proved for a cursor that follows the wait: its message is `delivered`, which is true by the brief, and never `applied`.

Two rollbacks still get no wait: to a copy from the same start, before the disk's first application, and across starts that never registered.
They equal the restart of a node without an application, and an orderly restart. Waiting there too turns stored messages into refusals after an ordinary restart.

Fixes left to try: that wait, once batch12-1 is fixed for other sites. For the delayed gap notice, a relay could tell a device that its cursor's epoch is lost, which needs a new device message.
