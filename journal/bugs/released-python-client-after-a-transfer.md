# The Python client of 0.4.0 lost receipts on a marked node (tcursors-01; partly open as unnamed-range)

**Found by** a model tester, on real processes. A program stored its cursor, and subscribed again on a transferred or re-enrolled device with three uncommitted messages.
It got a `passed` notice for all that it had handled, and those three never became `applied`: in 8 of 8 cases, against 2 of 8 on a transferred device before [the fix of former memberships](former-memberships.md).

**Cause.** That client names no membership and joins consecutive entries. Outside the subscription that got them, the node took every unnamed range of several uncommitted entries for a former one.

**Fix.** Such a range counts if both of its ends are messages of this disk, and the sender has a commit or the range follows the notice of the new membership.
The client also joins the former range with the next entry, so the part inside the notice is dropped. A marked node's first `applied` claim starts at its first entry, which shows where this disk began.

**Cost.** A former unnamed cursor counts as present if both ends of a range targeted both memberships, which takes a transfer during a WAN cut. It also needs another program's commit, after which the range may start at any sequence that this commit spans, or [a notice of its own and another program's read](former-cursor-with-its-own-notice.md). That belongs to unnamed-cursor.

**What remains (unnamed-range).** The same client gets a notice and loses uncommitted receipts in two cases. In each, a former cursor has the same text and meets the same disk.

| Case | The former cursor |
|---|---|
| The range starts at the sender's sequence 1, and the sender has no commit yet | Only the ends of the range targeted both memberships |
| The marked node is wiped | Any: the disk is empty after a transfer too |

**Tests.** `TestUnnamedCursorOfThePresentMembershipKeepsItsUncommittedRange`, `TestRangeThatIsJoinedWithAFormerOneAppliesNothingInTheNotice`. `TestUnnamedRangeFromSequenceOneCountsBeforeTheFirstCommit` is the expected failure.
