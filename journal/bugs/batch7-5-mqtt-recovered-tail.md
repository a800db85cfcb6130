# An MQTT consumer skipped a recovered message, which became applied

- **Found by:** a model tester of the bridge's fix.
- **Symptom:** Lost history recovered a closure of an older epoch, and the node was wiped. The consumer skipped and acknowledged it, and it became `applied` without a gap notice. Its clearance stayed blocked by `history_lost`.
- **Cause:** The bridge records gaps, but not the consumer's position in each epoch. It is [K5](k5-bare-cursor.md) for a program that presents no cursor.
- **Fix:** Before it forwards a sender's first entry of an epoch, the bridge stores the range since the previous entry in [its files](devices4-4-mqtt-skipped-closure.md). It releases a message in such a range, and publishes a gap notice for it before the sender's next entry.
  The broker has no copy: a sender without gaps has no retained notice, and a consumer with MQTT 3.1.1 would take an invented one for a gap.
- **Cost:** Two syncs for each sender and epoch. Beyond 32 epochs the oldest ranges are merged, so after a wipe their messages are not `applied` again.
- **Tests:** `TestRecoveredMessageBeforeAForwardedEpochIsNotAppliedAfterAWipe`, `TestStoredHistoryContainsOnlyTheMessagesBetweenForwardedEpochs`.
  They replace the script in `tools/bug-check`, which showed `applied` on real processes before the fix and not after it. Its control stayed `applied`.

## Status

Fixed, unless the bridge's files are lost with the node's data while the consumer keeps its positions, for which the proof of devices4-4 holds. The consumer gets no gap notice if the bridge had forwarded nothing of the recovered epoch, since a range that precedes its files may have handled messages.

Fixes left to try: none known for the receipt.
