# t-zones-5: a duplicate's refusal of a closure was dropped

- **Found by:** a model tester of zones, on real processes.
- **Symptom:** a robot outside the zone refused the closure and stayed ready, but the zone was clear for as long as a copy of its key ran.
- **Cause:** relays and the leader dropped every claim of a duplicate. Outside the zone, only a recorded refusal blocks for good.
- **Fix:** a refusal of a message of the member's own site always counts [if that can clear a zone](batch17-1-replaced-machine-refuses.md), also before the [detection](k2-copied-key.md).
  Making every duplicate block from anywhere was rejected: the zone would be clear between the end of the duplicate and the replay of the refusal.
- **Cost:** a copy that refuses a message makes the member `refused`, even if the original can decode it. That blocks a zone, and never clears one.
- **Test:** `TestDuplicateThatRefusesAClosureBlocksFromAnotherZone`.
