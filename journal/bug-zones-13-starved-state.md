# ZONES-13: changes of other zones keep a robot from being current

- **Found by:** a model tester of zones, positions and clearance.
- **Symptom:** with a state of 100 KB and 35 closes a second, a healthy robot had skipped its latest state in over 94% of reads, and afterwards lacked 12 to 16 payloads.
- **Cause:** `expireSuperseded` keeps 32 KiB, so each state expires during its transfer. The device then pruned payloads that only the skipped states listed.
- **Fix:** a device does not prune while its last state is a gap. The ledger paces the states by the robots' registered rates, since 17 states of 100 KB a second exceed 10 Mbit/s and no longer retention could help. The robot then skipped none in 2 runs of about 750 reads.
- **Cost:** with a large state, a slow robot gets a change of its own zone only with the broadcast, and every robot gets the broadcast up to 500 ms later.
- **Still open:** a robot whose link needs more than about 500 ms for one state, or whose real rate is far below the registered one, skips states while zones change all the time. It then stops.
- **Tests:** `TestPayloadThatOnlyASkippedStateListsIsKept`, `TestRobotStaysCurrentWhileALargeStateChangesFasterThanItsLink`.
