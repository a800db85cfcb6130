# An MQTT consumer skipped a recovered message, which became applied

- **Found by:** a model tester of the bridge's fix.
- **Symptom:** Lost history recovered a closure of an older epoch, and the node was wiped. The consumer skipped and acknowledged it, and it became `applied` without a gap notice. Its clearance stayed blocked by `history_lost`.
- **Cause:** The bridge records gaps, but not the consumer's position in each epoch. It is [K5](bug-k5-bare-cursor.md) for a program that presents no cursor.
- **Fix:** None was tried. The retained notice could also list the last forwarded sequence of each epoch.
- **Test:** `tools/bug-check/batch7_mqtt_skips_recovered_message.py`, an expected failure.
