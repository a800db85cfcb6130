# An MQTT consumer never handled a gap notice

- **Found by:** a model tester of the connectors. It was a regression of the [devices4-4 fix](bug-devices4-4-mqtt-skipped-closure.md).
- **Symptom:** The bridge restarted while a notice waited for an absent consumer. The consumer connected briefly, and the notice was committed unhandled.
- **Cause:** At its start, the bridge published a copy of each retained notice with position 0. The consumer skipped and acknowledged that copy, which has the notice's ID.
- **Fix:** With `--commit ack`, an uncommitted notice keeps its position until its sender's next entry, and gets no such copy if that is a notice. Acknowledgements that precede a notice's publication are discarded.
- **Cost:** After a wipe of the node, an unacknowledged notice can advance a new consumer until that sender's first entry, instead of until the bridge's start. The messages that it then skips are not `applied`.
- **Test:** `TestRestartedBridgePublishesNoCopyOfAWaitingNoticeWithoutItsPosition`

## Status

Fixed. One case remains after a reset of both node and consumer: the new consumer acknowledges the retained copy of an earlier notice just after the bridge has repeated that notice, and disconnects before reading it.
`TestLateAcknowledgementOfASkippedCopyCommitsNoRepeatedNotice` shows it with Mosquitto, as an expected failure. Both acknowledgements have the same bytes, so the bridge cannot tell them apart.

Fixes left to try: another ID in the copy, which a consumer that remembers IDs would handle as a second notice.
