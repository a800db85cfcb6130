# Another subscriber's read made a cursor of 0.4.0 apply an unread message (tsecond-01)

- **Found by:** a model tester of [the earlier fix](unnamed-cursor-after-a-transfer.md), on real processes, in 2 of 2 runs. The control held.
- **Symptoms:** as in that bug, if a subscription without a cursor first read the transferred node's entries and committed nothing. The `safety` message became `applied`, without a file or a gap notice.
- **Cause:** `holdsEntry` took any read entry for one that the cursor's owner had got from this disk.
- **Fix:** an earlier subscription counts like an earlier start: only if the sender has a commit, or for its first entry.
- **Cost:** on a transferred node, a program with an unnamed cursor gets a notice and loses those receipts if it subscribes again before the sender's first commit, with a range that ends after the first entry.
- **Test:** `TestUnnamedCursorIsFormerAlthoughAnotherSubscriberHasReadItsLastEntry`.
