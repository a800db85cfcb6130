# An older copy of a cursor lost its release

- **Found by:** a model's reading of the code. A test with a real node reproduced it.
- **Symptom:** after a second `Node.Release`, the text of a copy at the first released entry had only `ID:handled`, which a wiped node reports as `applied`.
- **Cause:** all copies share the node's last release, and a copy ignored one beyond its own position. So did a parsed cursor that was presented to the node.
- **Fix:** a release covers all earlier entries, so such a cursor is released through its position. The shared value never moves back.
- **Cost:** an older copy also shows entries as released that were committed before the release, as the newer cursor already did.
- **Test:** `TestOlderCursorKeepsItsReleaseAfterALaterOne`
