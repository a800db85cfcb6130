# Stalled pulls kept a voter from becoming active

A model tester of the relays found it on real processes: with 40 payloads in transit from a cut-off site, a restarted voter never fetched its own site's payloads.
Lost payloads had the same effect, as a model tester of the ledger had suspected.

**Cause.** Every pull counted against the 32 background slots, also one that no source could serve.

**Fix.** Each feed has its own slots. A pull that has stalled at every source returns to the end of its queue.

**Tests.** `TestPullsFromACutOffSiteDoNotBlockAVoter`, `TestLostPayloadsDoNotBlockTheRepairOfOthers`.
