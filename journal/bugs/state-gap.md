# A released robot confirmed a closure that its application could not read (state-gap)

- **Found by:** a model review, in the simulator.
- **Symptom:** a node of 0.2.0 or 0.3.0 confirmed a state together with the gap of a later one, and then listed no closed zone. Its application could enter the clear zone on its previous permit.
- **Cause:** those nodes hide a state behind a later gap, and superseded states expired after 250 ms of transfer time.
- **Fix:** while a robot without state deltas is a subscriber, no state since a closure expires until 1.02 × its `max_staleness` after that closure. Every permit from before it has then ended.
- **Rejected:** counting such a robot's receipt only after its last permit, which adds 2 s to every closure.
- **Cost:** in such a site, a robot that returns while zones keep closing fetches up to `max_staleness` of superseded states.
- **Test:** `TestRobotOfAnEarlierReleaseCanReadTheClosureThatItConfirms`, formerly an expected failure.
