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
| The old side confirms a closure after `recovery` was released | Fixed: [the zones close again](ledgerfixes-1-two-recoveries.md) when the fork ends. |
| The old side clears a zone for a silent robot, which has a valid open state from the recovered side | Fixed in part, below |

The review proposed to refuse the release of `recovery` until the excluded voters are removed. The test removes them, and the false clearance remains.
The removal also makes it worse: 30 s after the partition had ended, both ledgers still served, because the recovered side rejects removed gateways.

The old side could instead block silent robots while any voter is silent. That was not built: one failed gateway and one robot that is switched off would block every zone, which breaks P5.

## Removed voters kept serving

A model tester of zones paused two voters, recovered the third and removed the two. They resumed, and accepted publishes for good: a rejection as removed counted only for a gateway that was stale, and their own ledger kept them fresh.
A rejection by a voter of the gateway's own site now suffices, so their API answers 503. Cost: a gateway that a lost history had removed, and that a recovery kept, answers 503 if a gateway of that history becomes its voter without being wiped.
Test: `TestRemovedVotersOfTheOldMajorityLearnOfTheirRemoval`.

## The robots as a quorum

The two sides share no voter, but they share the robots, and a robot is attached to one side. So each side needs a set of robots, and the two sets must intersect:

- The recovered side releases `recovery` only once **every** robot has confirmed its state, or is immobilized or off site. Until then such a robot blocks every zone there too,
  which ends the mirror image of the bug: the recovered side cleared a zone for a silent robot of the old one.
- A ledger with a silent voter clears a zone only while **one** robot is connected. That also ends a clearance whose robots have confirmed and then left.

A model tester of this fix let one robot roam back after the release. An ordinary one reveals the recovery, but one without `zone_state` or with a wiped disk kept the old side clearing.
Those no longer count (`TestOnlyARobotThatWouldRevealARecoveryPermitsAClearance`). The same tester got 403 for a refused release, because the API takes a conflict about `holder` for a lack of permission.
The error now names `zone` (`TestReleaseOfRecoveryNeedsRobotsWithoutZoneStateConnected`).

Majorities on both sides were rejected: one failed gateway would then block a site in which most robots are switched off for the night.
The leader applies both rules to requests, so no entry changes its effect.

**Cost.** After a loss of history, each switched-off robot must be declared immobilized before `recovery` can be released. While a voter and all robots of a site are silent,
no zone is clear, not even by the stop guarantee.

**Open.** The fork itself, and [the cases](../../docs/internals/ledger.md#two-histories) in which the sets do not intersect. The main one needs a second mistake: the operator declares the robots of the old side immobilized,
although they run there. Without that exception, one destroyed robot would keep a site closed until it is removed, and a removal has the same effect.

**Tests.** `TestOldMajorityClearsNoZoneForARobotOfTheRecoveredLedger`, `TestConfirmationEndsWhenTheRobotLeavesForARecoveredLedger`, `TestRecoveredLedgerNeitherClearsNorOpensAZoneWithoutARobotOfTheOldMajority`,
`TestClearanceNeedsEveryVoterOrOneRobot`. `TestOldMajorityClearsNoZoneOnceItsOwnRobotsAreDeclaredImmobilized` is an expected failure.

## A restored robot

A model tester of the fix returned a robot to the old majority from a backup that predates the recovery. It counted against `possible_fork`, and a zone was wrongly clear.
So was it after a wiped robot had returned and the leader had changed, because only the leader knew of the wipe.

**Fix.** A restored disk looks like a plain restart. A robot that has registered since the leader last heard every voter therefore counts only while no other robot is silent.
The time of a registration is replicated, and the leader sends its followers the time of that contact once a second. Without that message, a new leader discounted every robot when two of five voters failed together.

**Cost.** If a voter is silent, every connected robot has restarted since, and another robot is silent, no zone is clear until the voter is replaced or that robot is declared immobilized.

**Tests.** `TestRestoredOrWipedRobotDoesNotLetTheOldMajorityClearAZone`, `TestRobotThatKeptRunningPermitsAClearanceAfterTwoVotersFailTogether`. On real processes, 155 wrong answers in 20 s became none.

## The last robot

The old side counts a robot for up to 4.1 s after it has left, and the recovered side could release `recovery` in that time. It now answers 503 for 4.5 s after the last robot has joined, or after a change of leader.
Test: `TestRecoveryIsReleasedOnlyAfterTheOldMajorityHasMissedItsLastRobot`.

## What remains, and why

The old side receives the same packets in two histories. In one, a gateway has failed and a robot is switched off. In the other, both run beyond a partition, where an operator has recovered the gateway.
The recovered side likewise cannot tell destroyed voters and robots from those that continue. One of the sides would have to refuse in its harmless history too. Both were built:

| Build | Result |
|---|---|
| While a voter is silent, every silent robot blocks | The wrong clearance ends. But one failed gateway and one switched-off robot block every zone of the site, also those whose robots have all confirmed. `TestRobotThatKeptRunningPermitsAClearanceAfterTwoVotersFailTogether` fails. |
| A recovered ledger makes no device fresh while a robot is missing, which would stop robots without `zone_state` | The wrong clearance ends for those robots. But one switched-off robot keeps every healthy one from becoming ready. `TestSwitchedOffRobotKeepsNoOtherStaleAfterARecovery` fails. |

Either lets a cut-off peer stall healthy ones without a bound, against P5. An old side that has replaced the voter equals a site that has replaced a dead gateway, and a robot from a snapshot of its memory equals one that was paused.

`TestOldMajorityClearsNoZoneForARobotWithoutZoneStateOfTheRecoveredLedger` is a second expected failure.

## Model review

**The histories are equal, so one side must refuse in a harmless case.** The first build blocks clearances and delays no delivery, so it does not break P5 as the brief words it. It is a failed attempt, as the status says, and no proof.
The reviewing model did not write the argument, and ran nothing for it.

## Status

Fixed for restored and wiped robots and for the last robot. Attempts failed for [the other cases](../../docs/internals/ledger.md#two-histories). Fixes left to try: the first build as an option, for a site that prefers the stall.
