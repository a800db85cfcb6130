# A cut-off site stopped another site's robots beyond retention (with K20)

A model tester of the relays showed it on real processes. A robot that lacked a `safety` message of a cut-off site stayed stale (K36), or after a wipe not ready (K20), until that site returned.

**Cause.** Only the origin's Expire record ended a retention. Neither a feed record nor a safety summary said how long it lasts.

**Fix.** Records and summaries now end with the remaining retention of each sender's `safety` messages. A relay keeps one upper bound for each sender, stores it with the summary, and stops counting
those messages for readiness 1% and 2 s after it. It sends no gap, and the message stays deliverable. Released relays parse strictly, so a relay sends the field only after a request that they ignore.

An earlier note required that this never precede the origin's expiry, which is late while its ledger has no quorum. A relay cannot tell that from a cut, so it goes by the retention that the publisher asked for.

**Cost.** About 15 B for each sender in a batch of such records, one lookup in the ledger for each, and a write of each summary once a minute.

**What remains.** The bound is that of the sender's longest message. A restart adds the downtime and up to a minute, since no wall clock is trusted.
A message that passed a relay of an earlier release has no bound, and neither has its sender until none of its `safety` messages is retained.

Tests: `TestInterruptedSafetyPayloadStopsARobotOnlyForItsRetention`, `TestWipedRobotIsReadyWhenTheRetentionOfAnUnreachableSiteEnds`, `TestRemoteSafetyMessageOfUnknownRetentionNeverLapses`.
