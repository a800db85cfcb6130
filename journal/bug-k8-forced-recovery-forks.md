# A forced recovery forked a ledger that still had a quorum (K8)

The developers had documented it, and a model tester of histories showed it: after `sites recover` on a cut-off voter, two ledgers served the site.

**Fix of a part.** A survey already reaches the other voters through any gateway. A recovery is now also refused if, after the command arrived,
a relay reports that the old leader had a quorum. No cost is known.

**Open, with no fix.** A voter that hears nothing receives the same packets whether the others are destroyed or only cut off, so refusing in both cases abolishes the recovery.
The others likewise cannot tell a recovered voter from a dead one, and must keep serving as a majority. The command therefore rests on the operator's statement that they are off.
Once both sides meet, the old one commits nothing further.

**Tests.** `TestRecoveryIsRefusedWhileARelayReachesTheQuorum`, `TestOldMajorityCannotMergeIntoAForcedHistory`.

## After a model review

| Case | Result |
|---|---|
| Only another gateway hears of the old quorum | Fixed: the recovery asks every connected gateway. Cost: up to 0.4 s. `TestRecoveryIsRefusedWhileAnotherSurvivorHearsOfTheQuorum`. |
| The old side confirms a closure after `recovery` was released | Fixed: [the zones close again](bug-ledgerfixes-1-two-recoveries.md) when the fork ends. |
| The old side clears a zone for a silent robot, which has a valid open state from the recovered side | Open. `TestOldMajorityClearsNoZoneForARobotOfTheRecoveredLedger` is an expected failure. |

The review proposed to refuse the release of `recovery` until the excluded voters are removed. The test removes them, and the false clearance remains.
The removal also makes it worse: 30 s after the partition had ended, both ledgers still served, because the recovered side rejects removed gateways.

The old side could instead block silent robots while any voter is silent. That was not built: one failed gateway and one robot that is switched off would block every zone, which breaks P5.
