# An MQTT consumer got no notice for a recovered message that had expired

- **Found by:** a model tester of [the earlier fix](batch7-5-mqtt-recovered-tail.md).
- **Symptom:** After a forced recovery and a wipe, a recovered message expired before the node returned. The consumer got neither the message nor a gap notice.
- **Cause:** The node's notice was below the consumer's position, and the bridge recorded only skipped messages in its recovered tail.
- **Fix:** It also records the part of a gap that follows the consumer's last entry of that epoch, and repeats the notice before the sender's next entry.
- **Cost:** The repeated notice has the reason `expired`, whatever the first one had.
- **Test:** `TestSkippedGapIsRepeatedAboveTheConsumerPosition` covers the range, and `TestForwardedGapBelowTheConsumerPositionIsStoredAsTheRecoveredTail` a running bridge. The tester's script fails before the fix and holds after it.

## Status

Fixed. Fixes left to try: none known.
