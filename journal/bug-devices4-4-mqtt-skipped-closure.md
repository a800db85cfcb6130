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
- **Still open:** if the broker loses its retained notices, or denies the bridge read access, and the node is wiped, only the consumer knows of the gap, and its acknowledgement is the same in both cases. A file of the bridge's own was not tried.
- **Tests:** `internal/device/mqttbridge/gap_test.go`. `TestMessageInAPublishedGapIsNotAppliedAfterAWipeOfNodeAndBroker` is an expected failure.
