# The door waits only for robots that could still enter

## The problem

A model review of `a102d81a` found that one robot that is off, anywhere in the site and for however long, makes every door wait 3.07 s: the wait counted from the close,
and not from the last lease that the robot could have had. One lapsed position blocked all zones, also those whose closure that robot had confirmed. A robot that was off for
a weekend needed a daily `immobilize`. A voter that restarted counted the wait again, and took back a clearance for 2 s.

## The safety argument

A *permit* is the time for which a robot may move on one lease. S is its longest `max_staleness`, B its longest `braking_time`, and W = 1.02 (S + B).
[The stop guarantee](zones.md#the-stop-guarantee) shows that a lease with the age T has every closure that was committed before T, and that the robot stands by T + W.
So it is enough to bound T for every lease that lacks a given closure, committed at C. Until now the only bound was T <= C.

**Revocation.** A record in the site's feed, committed at U, says that no start of the robot gets a lease: its key has no holder, or it is suspended or parked.

1. A relay learns an age only together with every record that was committed before it. One that lacks the record can give only T <= U, and one that has it gives nothing.
2. The return is a second record, committed at R. A relay that has it gives only ages from after the instant at which it applied that record or loaded the feed, so T > R.
   Such a lease has every closure with C < R.
3. So if C < R, or there is no return yet, a lease without the closure has T <= min(C, U), and the wait ends at min(C, U) + W. A later return does not undo that, so it takes back no clearance.
4. A robot that has never had a lease has no such T, and needs no wait.

Why the leader suspends or reinstates a robot plays no part. A wrong suspension stops one robot until its next poll, and a missing one costs the old wait.

**When C and U were.** The stamp of a command precedes its commit by an unknown time, and relays give new ages until then. `permit.CommitLog` has two upper bounds: the instant at which this voter
applied the command, and the stamp of the first later command whose proposer had applied it. The second is replicated, so a restarted voter does not count again.
It is in the lower ledger time, which never advances more than real time. A cold start and a new history restart every wait.

**Limits** are read at each evaluation, and never stored with U. A longer `max_staleness` arrives in a new state, and would make an old age valid again.

**Lookahead.** A report with the deadline D and the lookahead L states that the robot stays within the listed zones until D + L. While the position is valid, C <= now < D.
If L >= W, the robot has the closure or stands still at C + W < D + L, before it can reach an unlisted zone. Concurrent reports have the smallest of their lookaheads. A setting that
extends a deadline erases the lookahead, because the feed has said nothing about the later time. The rule replaces only the wait for the permit: a robot that is unsupported, refusing, removed or duplicated has no bound on T.

**A lapsed or unknown position** puts the robot in every zone, where it needs what a robot inside needs: its confirmation, or its stop guarantee. That was always true within one history. The old block of all zones
also fenced a replaced history whose feed had left it, so two conditions keep that fence:

- A site without any valid position excuses only parked and immobilized robots.
- Without a confirmation, most unparked robots must hold leases of this ledger. A robot that has moved to another history is silent here, and looks just like one that is off.
  The leader counts a robot that it has heard within 3.5 s. Another history is held for 61 s.

**Parking** is a revocation that only an operator ends, and a statement like an immobilization. It counts from U + W, also for a robot inside the zone without a stop guarantee.

**`zones_only`.** The relay ignores every sender but the ledger's own when it computes T. Nothing changes for zones. T then says nothing about other messages, so the clearance of a message
waits for that robot's receipt wherever it is. After the declaration is withdrawn, waits for messages count from that commit at the earliest.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| What makes a return safe? | The ledger reinstates only a robot that has confirmed every closed zone; or the relay's floor on ages | The floor. The first starves a slow robot at dozens of closes a second, and covers no message. The floor also covers unparking, a new holder and a first start. |
| Where is the date of a commit kept? | In each zone, payload and member; one log of marks | One log. A restore, a cold start and a hold each change one place, and a dropped entry resolves to its successor, which is later. It replaced four local times and the date in a grant. |
| When is a lease suspended? | After `max_staleness`; after 3.5 s or more | The latter. A running start is reported within 3.5 s, so a small limit would stop healthy robots whenever reports are late. Presence reports count too. |
| Does a shorter lookahead help? | Waive the wait once the `ttl` and the lookahead together cover its rest; or not | Not. It is as safe, but a feed could not tell from one number whether doors wait. |
| A robot that has never had a lease, with a lapsed position | Park it; count it as stopped | Stopped, except where a feed has last reported it. Fleet files give only lapsed positions, so parking would keep every robot of a new site from becoming ready. |
| What is evidence of a lease? | The replicated permit; a recent report | Both. A new leader without a gap relies on the permit for 3.5 s, or each election would lapse the zones of a site with a spare. |
| Which voter leads after a restart? | Any; one that has run for 3 s | The latter campaigns first. A leader that has just started holds back clearances for 1.1 s, which outlasts their validity. |

## Measurements

Simulated, one seed: `zones-robots-off.yaml` reduced to 3 gateways, 80 robots, and 10 closes a second for 20 s without other traffic. No run had a violation.

| Commit | Clearance p50 / p99, 7.5% of the robots off | None off |
|---|---|---|
| `77c676c6`, before | 1,990 / 3,073 ms | 236 / 335 ms |
| `4ec24a90`, with suspensions | 233 / 328 ms | 236 / 337 ms |
| `78f3996b`, also with the faster publication of states | 60 / 95 ms | 60 / 99 ms |

On a shared machine, with real processes and 10 robots, one of them off:

| Change | Lapses of a clear zone in 9 rolling restarts |
|---|---|
| `a102d81a`, from the model review | 3, of 1.9 to 2.0 s |
| Dated commits | 2, of 0.18 s |
| And a restarted voter campaigns last | None in 10 of 11 runs. One, at low priority beside a load of 150, had two of 0.49 and 0.10 s, whose cause was not found. |

There, a suspended robot was current 0.46 to 0.78 s after it resumed from a pause, and 0.73 s after a restart, both before the change of the polls below.

### Radio outages

Simulated, 24 robots with a limit of 2 s and a round trip of 20 ms. The time is the median from the end of the outage until a stopped robot is fresh.

| Design | Stopped by 1.0 s | By 1.2 s | After 1.5 s | After 8 s, suspended |
|---|---|---|---|---|
| One poll 50 ms after a change of the primary | 9 | 12 | 730 ms | 870 ms |
| **Polls every 50 ms after reconnecting, until an age arrives** | 1 | 10 | 205 ms | 735 ms |
| That, and every 50 ms during the outage | 0 | 6 | 210 ms | 775 ms |
| That without the polls in the outage, and an idle interval of 400 ms | 0 | 1 | 365 ms | 715 ms |

The target, no stop at 1.2 s and 150 ms, is missed. A robot is up to 0.7 s stale when an outage begins, and needs about 180 ms after it: a poll, a confirmation of the ledger that follows that poll, and a second poll.
So 2 s leave room for 1.1 s. The third design is the search that [kept overloaded relays overloaded](receive-overload.md), and the fourth costs 45% more polls of idle primaries. Neither is built.
After more than 2 s the links have lapsed, and the backoff of the dials dominates.

## What failed

- **Publishing the state again at the return.** A relay gives a robot that lacks the newest state an old age, and not none.
- **Dating a revocation by the next regular tick.** That lengthened the wait for a former holder by 25 ms, which a test caught. The tick is immediate while a start waits.
- **Taking a voter for restarted if it had no part in the election.** That also matched the followers of a founding, and delayed their failover by 300 ms.

## What remains

- If a later report adds a closed zone to the list of an unconfirmed robot, the zone stops being clear, although the earlier lookahead still keeps that robot out.
- A permit keeps [two revocations](door-latency.md#clear-answers-that-lapse). After a third, a closure from the first counts from its own commit.
- A device cannot tell why it gets no lease, since wire format v1 has no field for that.
- A `zones_only` robot that finds a stored message of its own site unreadable, and changes its relay at that moment, can take its age for proof that the message is gone. It then stores a gap for it.
- A spare stays one only through an upgrade or a recovery with every disk. After any other, it blocks until it has a position or is parked.

## Changed checks

| Changed | What covers its fault now |
|---|---|
| The ledger's test cluster reports every robot as heard | Its robots would otherwise be suspended, so the tests of the waits keep their fault. `permits_test.go` silences them. |
| `TestEnrollingANameAgainReplacesTheRemovedRobot`: a new robot without a position blocked | It is parked. The test now makes its position unknown after a report, which blocks. |
| `TestClearanceWatchIsNotClearWithoutAQuorum` blocked by an unknown position of a confirmed robot | It blocks by an untargeted robot |
| Three tests of commands, and e2e `TestClosureStandsUntilItIsReleased`, awaited the readiness of a robot without a position | They give it a zone, and the last expects the cause `positions_stale`. `TestSpareIsParkedUntilItHasAPosition`. |
| The warning at an enrollment without a zone; the audit events of an outage | They expect the new text, and the event `lease` |
| `TestOnlyTheHolderOnAnAcceptedMachineGetsALease` | Its relay is current 1 ns after the grant, not at it |
| The grants of the state machine's tests, and the classification of fields for the export | A grant has no date, and marks end with the history |
| The checker's `early_stop_guarantee` | **Weaker:** it may count from a robot's restart, whose registration revokes the leases. `moving_robot` is unchanged. |
| The planted defect without the braking time | It has a new anchor |
