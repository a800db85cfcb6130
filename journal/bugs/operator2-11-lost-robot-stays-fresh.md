# A robot that its ledger had lost stayed fresh

A model tester of the operator's tools restored all voters from a backup that preceded a robot's enrollment. A relay kept running, and kept that robot ready and fresh. A zone then cleared without it.

**Cause.** No gateway trusts a plain relay's roster, and the relay keeps the higher version. It passed the new history's freshness to a member to which no closure is addressed.

**Fix.** A ledger that has detected a loss sends a [`FeedRoster`](review-1-forked-rosters.md) with its own feed too. A relay does not report a member as current that this roster lacks or replaces.
Adopting a gateway's lower version was rejected, since a gateway can merely lag.

**Cost.** After a loss, 5 B for each member on each link, at each subscription and enrollment.

**What remains.** The ledger cannot know where that robot stands, so it blocks no zone. It only stops.

Tests: `TestRelayWithALostRosterDoesNotKeepTheLostMemberFresh`, `TestMemberBeyondTheRosterOfItsLedgerIsNotCurrent`.
