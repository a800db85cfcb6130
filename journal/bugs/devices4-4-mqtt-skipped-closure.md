# An MQTT consumer acknowledged a closure that it never handled

- **Found by:** a model tester of the devices.
- **Symptom:** after a reset of the node and the consumer, a zone was clear at `level=applied` although the consumer had skipped the closure.
- **Cause:** the manual tells a consumer to skip and acknowledge each entry at or below its position. A gap notice advances that position, and the broker retained the latest one for good, so a new consumer got it before the earlier messages.
  A consumer that keeps its position likewise skips a message that was a gap before a wipe. That gave `applied` unless the ledger already had a refusal, which is final. The tester's variant with a refusal therefore held before the fix too.
- **Fix:** consumers need no change.
  - After the acknowledgement, the bridge replaces the retained notice with one whose `epoch` and `sequence` are 0.
  - Each notice lists the gaps of its sender. The bridge reads them back when it connects, and releases a message in one of them instead of committing it.
  - A retained notice that still has a position, as one of an earlier release does, adds all uncommitted messages before it to that list.
  - A model tester of the fix showed that a crash of the node then left a handled closure unapplied. The bridge now syncs its commits before each gap notice (`TestCommitsAreDurableBeforeAGapNoticeIsPublished`).
- **Cost:** one more publication for each gap. A released message needs a new closure at `level=applied`, even if a reset consumer did handle it. A bridge that may not read its status waits 1 s at each connection, and warns.
- **Tests:** `internal/device/mqttbridge/gap_test.go`.

## A broker that loses or withholds the notices

The bug returned if the broker had no persistence, or denied the bridge read access. A lead proved true too: an ACL that allows the status topic but not the gaps caused it, and the echo of the status suppressed the warning.

The bridge now also stores the ranges, and any notice that still has its position, in files of its own. They are outside the node's data directory, and `--history-directory` can put them on the consumer's disk.
A failed write is logged and repeated, and does not stop the forwarding, because a full disk must not withhold closures from the robot.

**Cost.** Two syncs before each gap notice.

**Tests.** `TestMessageInAPublishedGapIsNotAppliedAfterAWipeOfNodeAndBroker`, and two named `IfTheBridgeCannotReadGaps`, fail without the files.

## Model review

**The proof below holds for an unchanged consumer.** A refusal that had reached the ledger is final, so only a gap of which every record is lost remains. A consumer that marked its skips in the acknowledgement would separate the cases.
The reviewing model did not write the argument, and ran nothing for it.

## Status

Fixed, unless the node's data, the bridge's files and the retained notices are all lost while the consumer keeps its positions. `TestMessageInAPublishedGapIsNotAppliedAfterTheLossOfEveryHistory` is that expected failure.

That remainder is proved. The bridge then has the same input as on a replaced device whose new consumer handles every message, since both consumers send the same acknowledgement.
Withholding `applied` in both would stall each replaced robot's zones at `level=applied`.

Fixes left to try: none known for an unchanged consumer.
