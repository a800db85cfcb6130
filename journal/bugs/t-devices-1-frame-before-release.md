# t-devices-1: a queued frame removed a release from the cursor

- **Found by:** a model tester of devices.
- **Symptom:** a socket program released a closure and committed the next message. After a wipe the closure was `applied`, and cleared its zone at that level.
- **Cause:** the next frame was in the socket before the release, and its `position` replaced the sender's whole part of the cursor, as the manual prescribed.
- **Fix:** the node cannot recall a frame, so the rule is now to keep the later `ID:released`. The Python client's `advance_cursor` does.
- **Remains:** a program that does not add `ID:released` to its cursor, as in [connectors2-4](connectors2-4-released-cursor.md).
- **Test:** `TestAdvanceCursorKeepsTheLatestRelease`.
