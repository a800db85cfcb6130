# An MQTT consumer never handled a gap notice

- **Found by:** a model tester of the connectors. It was a regression of the [devices4-4 fix](devices4-4-mqtt-skipped-closure.md).
- **Symptom:** The bridge restarted while a notice waited for an absent consumer. The consumer connected briefly, and the notice was committed unhandled.
- **Cause:** At its start, the bridge published a copy of each retained notice with position 0. The consumer skipped and acknowledged that copy, which has the notice's ID.
- **Fix:** With `--commit ack`, an uncommitted notice keeps its position until its sender's next entry, and gets no such copy if that is a notice. Acknowledgements that precede a notice's publication are discarded.
- **Cost:** After a wipe of the node, an unacknowledged notice can advance a new consumer until that sender's first entry, instead of until the bridge's start. The messages that it then skips are not `applied`.
- **Test:** `TestRestartedBridgePublishesNoCopyOfAWaitingNoticeWithoutItsPosition`

## A late acknowledgement of the copy

After a reset of both node and consumer, the new consumer could acknowledge the retained copy just after the bridge had repeated the notice, and disconnect before reading it. Both acknowledgements had the same bytes.
The copy's property `id` now has epoch and sequence 0, which no entry has. Test: `TestLateAcknowledgementOfASkippedCopyCommitsNoRepeatedNotice`, with Mosquitto.

**Cost.** A consumer that remembers the property `id` instead of positions sees one further notice for each sender.

## Status

Fixed for a consumer that acknowledges the property `id`, and for one with MQTT 3.1.1, which handles the copy instead of skipping it. The race remains for one that skips by the properties but acknowledges
the `id` of the payload: `TestLateAcknowledgementWithTheIDOfASkippedPayloadCommitsNoRepeatedNotice` is the expected failure. Another ID in the payload would give every consumer with MQTT 3.1.1 a false second notice.
