# A wiped node confirmed a message that the application got only as a gap

This was [known](cursor-gaps.md), and a model tester of histories showed it on real processes: a cursor of bare IDs had the same text as one without gaps.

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

**What remains.** A cursor that comes after those 5 s, after a restart within them, or to a rolled-back disk, finds the message `delivered`, which is final.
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

**What remains.** The tail stays `pending` without a notice until its sender's next message. There is also none if the next entry is itself a gap, if the cursor has a bare ID at or after the tail,
or if the node has settled the tail and dropped its range before the subscriber reads on.

Tests: `TestWipedRobotWithACursorOfALostHistoryDoesNotConfirmTheRecoveredTail`, `TestPositionDoesNotApplyAnEarlierEpochAfterAWipe`, and `internal/device/inbox/lost_cursor_test.go`.
`TestWipedRobotWithACursorOfALostHistoryGetsAGapNotice` covers the notice.

## Second model review

A model review that did not write the argument ran nothing for it, so its proposals are untested.

**The argument for a late cursor holds for one that comes after any finite wait.** The receipt is then still true by the brief: the message is stored and decoded. It does not cover:

- **A restart within the 5 s.** The node can store that its wait has not ended, and wait again.
- **A rolled-back disk.** A node that stores its last incarnation can see that the ledger's is further ahead, if it has restarted since that copy. It can then wait as a wiped node does.
