# A former cursor with its own notice applied a message that it only spanned (tsecond-01)

**Found by** a model tester, on real processes. A robot's first message of a sender had expired, so the cursor of the Python client of 0.4.0 began with a notice.
During a WAN cut, the messages 2 and 4 targeted both sites, and 3 only the other one. The robot was transferred there, stored all three, and restarted before its only program subscribed.
Message 3 became `applied`, and the program got neither it nor a notice. Without the restart, it got the notice.

**Cause.** [The fix for that client](released-python-client-after-a-transfer.md) took any notice from sequence 1 for that of the new membership. After a restart, every stored entry counts as read.

**Fix.** Until the sender has a commit, a subscriber must have got the range's last entry since the node's start.

**Cost.** If the node restarts before the first commit of a sender, that client gets a notice and loses those receipts. That belongs to unnamed-range. A commit of the notice ends the risk.

**What remains (unnamed-cursor).** The same cursor still counts if another program has read its last entry in this start, or has committed for that sender. The node gets the same calls from one program that subscribes again.
It takes a transfer during a WAN cut, and a second program. `TestFormerRangeWhoseEndsAnotherSubscriberHasReadAppliesNothing` is the expected failure.

**Test.** `TestFormerCursorWithItsOwnNoticeAppliesNothingAfterARestart`.
