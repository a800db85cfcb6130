# A relay of 0.4.0 gave a lease to a robot that had refused a closure (released-relay)

- **Found by:** a model review of the fix for [record-07](record-07-late-refusal.md). It was then run on real processes, with the binary of `1fa760ee` as the relay.
- **Symptom:** a lookahead excused a robot without `zone_state`. It refused the payload 1.6 s after the close, just after its relay had lost the ledger.
  Its permit then ended 3.3 to 3.6 s after the close, and not within 2 s, while the zone stayed clear. That showed in one run each with a relay, a relay behind a follower,
  and the fallback gateway of a site that was not upgraded. With an upgraded relay it ended after 1.7 s.
- **Cause:** such a relay takes a refusal for a resolved message, and passes on its own age.
- **Fix:** it gets no age that it could misuse. The leader computes a second age, which stays at the stamp of the oldest payload that a robot with a lease has not confirmed.
  It moves on with that robot's receipt, or with its revocation, which is then ahead of it in the feed. Relays of this release declare themselves in the handshake and pass both ages on,
  and every other relay gets only the second. The three cases then ended the permit after 1.7 to 1.9 s. The upgrade's runbook has lost its step.
- **Cost:** none between relays of this release, but for a byte in the handshake and up to two in a `FeedStatus` while a payload is unconfirmed. A relay of 0.4.0 is stale by the time that the slowest robot needs for a payload.
  If one has just fallen silent, that is 2 s, so the other robots of that relay stop briefly, once. If it stays connected and confirms nothing, they stop at each closure.
- **Tests:** `TestUnfencedRelayGetsNoAgeAfterAPayloadThatARobotCanRefuse`, `TestEachRelayLearnsWhetherItsPeerFencesRefusals`.

| Other option | Why it was not built |
|---|---|
| Count such a permit at the door | Each wait for a robot without `zone_state`, and each lookahead, would be 2.9 s longer, and the ledger does not know every relay that has its ages |
| No ages for a relay of 0.4.0 | A site would have no fallback gateways until three others are upgraded |
| Treat that relay as if it had refused every payload | It needs no second age, but stops the relay's robots after every closure |
