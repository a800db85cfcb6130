# Each gap notice stopped the MQTT bridge for half a second

- **Found by:** a model tester of the connectors. It was a regression of the [devices4-4 fix](devices4-4-mqtt-skipped-closure.md).
- **Symptom:** A robot refused every second message of a burst. A delivered `safety` message then reached its consumer 6 to 8 s late, and 20 s behind a backlog of 40 gaps.
- **Cause:** The bridge waits for its commits to be durable before each gap notice. The node batches a commit for 500 ms, unless a message causes a sync.
- **Fix:** A commit with an empty cursor and no state, which is how the bridge waits, is written at once. Other commits are still batched, to spare the flash.
- **Cost:** One sync of the node for each gap notice. The delay remains with a node of an earlier release.
- **Test:** `TestEmptyCommitStoresEarlierCommitsAtOnce`. In one run each of the tester's script, the delay fell from 6.1 to 0.4 s, and with the backlog from 20.4 to 1.0 s.

## Status

Fixed. Fixes left to try: none known.
