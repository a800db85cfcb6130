# record5-2: a second of failed reads turned delivered messages into gaps

- **Found by:** a model tester that checked a record of requests against the promises.
- **Symptom:** reads on a device returned `EIO` for 1 s. All 20 delivered, uncommitted messages, whose retention had ended, became expired gaps.
- **Cause:** the inbox rewound a stream after one failed read, and the relay had only a gap to offer.
- **Fix:** the stream waits before the message, and a job reads it every 0.5 s. The inbox rewinds only after 10 s and a successful [probe](record5-1-read-error-loses-payload.md). Failures within 10 s of such a rewind need only the probe, because one sector holds many records. A zone payload whose read fails is no longer confirmed without its data, and a zone state is not refused if a reread overtakes its decoder.
- **Rejected:** rewinding at once and holding back the gap. A rewind also drops the later gaps, so a device without a relay would stay blocked after the outage.
- **Cost:** a message in a dead sector is fetched again 10 s later. Meanwhile its receipt stands, and the node is not ready if a `safety` message waits. A device whose reads all fail reports failed storage and withholds that sender's later messages.
- **Tests:** `TestConfirmedMessageSurvivesReadErrors`, `TestMessageInAnUnreadableSectorIsFetchedAgain`, `TestZonePayloadWhoseReadFailsIsConfirmedOnlyWithItsData`, `TestZoneStateIsNotRefusedIfARereadOvertakesItsDecoder`.

## Status

Fixed. Fixes left to try: none known.
