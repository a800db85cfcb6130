# ZONES-13: changes of other zones keep a robot from being current

- **Found by:** a model tester of zones, positions and clearance.
- **Symptom:** with a state of 100 KB and 35 closes a second, a healthy robot had skipped its latest state in over 94% of reads, and afterwards lacked 12 to 16 payloads.
- **Cause:** `expireSuperseded` keeps 32 KiB, so each state expires during its transfer. The device then pruned payloads that only the skipped states listed.
- **Fix:** partial. A device does not prune while its last state is a gap, and the same run now loses no payload. The expiry is unchanged, and no fix of it was tried: the robot still skipped its state in 924 of 945 reads.
- **Test:** `TestPayloadThatOnlyASkippedStateListsIsKept`.
