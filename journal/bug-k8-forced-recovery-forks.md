# A forced recovery forked a ledger that still had a quorum (K8)

The developers had documented it, and a model tester of histories showed it: after `sites recover` on a cut-off voter, two ledgers served the site.

**Fix of a part.** A survey already reaches the other voters through any gateway. A recovery is now also refused if, after the command arrived,
a relay reports that the old leader had a quorum. No cost is known.

**Open, with no fix.** A voter that hears nothing receives the same packets whether the others are destroyed or only cut off, so refusing in both cases abolishes the recovery.
The others likewise cannot tell a recovered voter from a dead one, and must keep serving as a majority. The command therefore rests on the operator's statement that they are off.
Once both sides meet, the old one commits nothing further.

**Tests.** `TestRecoveryIsRefusedWhileARelayReachesTheQuorum`, `TestOldMajorityCannotMergeIntoAForcedHistory`.
