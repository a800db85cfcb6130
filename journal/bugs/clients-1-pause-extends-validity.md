# CLIENTS-1 = ZONES-4: a pause of a gateway extended a clear event

- **Found by:** two model testers, of the clients and of zones.
- **Symptom:** an event was clear until 2.5 s after the release of its zone, when the gateway was paused while it built the event.
- **Cause:** `valid_for_ms` and `elapsed_ms` came from two readings of the clock. The client adds them, so any delay between the readings moved the deadline.
- **Fix:** `watchValidResponses` passes its one reading to the handler, and both streams derive `elapsed_ms` from it. There is no cost.
- **Test:** `TestPauseBeforeAnEventIsWrittenDoesNotExtendItsValidity`.
