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
