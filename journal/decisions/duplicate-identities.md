# Two machines with one identity

## Problem

A copy of a robot's directory registered a later incarnation. Its receipts then cleared the zone while the real robot lacked the
closure, and after the copy stopped, the robot's older incarnation never counted again. Wire format v1 cannot change, and devices
on the earlier release register only once for each start.

## Options

| Evidence | Verdict |
|---|---|
| Two addresses, or two relays at once | Rejected: roaming and failover look the same. |
| A receipt with an old incarnation | Rejected: relays replay a dead session's claims, and merging keeps only the highest incarnation. |
| Data from an old incarnation after the next registration | Chosen. A relay learns a link's incarnation from Registered or from any Receipt. |

"After" needs an order between a relay and the ledger. Each report's response carries a ledger time, and the next report lists the
starts heard since that response, so a delayed report proves nothing new. The time is one that a quorum has confirmed: a leader
that resumes from a pause would otherwise date its socket's old packets as new. The report travels in `FeedWitness`, because an
older gateway closes the link of a relay that sends an unknown request.

## Recovery

While a member is a duplicate, the leader ignores its receipts, which relays repeat anyway.

Making the device register again would need new firmware, and two live machines would take turns. The ledger instead returns to the
surviving incarnation, and remembers the highest so that it never reuses one.

"The copy was switched off" and "the original is paused" both leave one start. The ledger takes the earlier start for the real
robot. It counts again after 5 s alone, whereas the later one needs a restart. Within a packet lifetime of the registration, a
late packet could explain the evidence, so that case ends after a minute.

## The time before detection

Confirmations of a new start wait 2 s. At first that applied to every restart, which delayed a robot that had been off for hours.
It then applied only if the member was heard in the last 1.5 s. That missed an original that returns just as its copy starts (`zone-check.md`, seed 23).

In the simulator (`TestClonedRobotBlocksItsZoneUntilTheCopyStops`, seeds 1 to 30, 60 closures each) no answer was falsely clear.
The duplicate blocked 0.1 to 0.8 s after the copy was ready. The zone was clear 5.3 to 7.7 s after the copy stopped, and 13.4 s in
one run. 180 restarts behind a paused relay caused no report.

Those 30 seeds were too few. About 8,000 random simulations found three false clears with two causes, each just after the 2 s and about 0.5 s before the detection:

| Cause | Change |
|---|---|
| The leader failed 0.7 s after the copy started, so no report was heard. | A new leader waits 2 s: four reports, since the first omits what a relay heard during the election. Starting all 3.5 s again kept zones blocked in 10 of 20,000 random runs, most with repeated elections. |
| The copy replaced both links of the real robot, which dialed again only after their leases of 2 s. | The wait is the lease and three report intervals: 3.5 s. A faster dial would not help robots on the earlier release. |

## An original that returns as its copy starts

Waiting only after a recently heard start left a false clear: the original's link came back just before the copy registered, and it had not dialed yet.

| Option | Verdict |
|---|---|
| Wait 3.5 s after every start | Safe, but each robot that returns from a long absence then blocks its zone for that time. |
| A machine fingerprint in the registration's nonce | Not built. With a marker that tells it from a random nonce, about 24 random bits remain, and a repeated nonce is a false receipt. Old robots would not send it, and MAC addresses and machine IDs change or are copied with an image. |
| **Wait unless the start comes from the previous start's address** | Chosen. Two reachable machines cannot share an address and port, and relays see it for every robot. A leaf now derives its default port from its key, so an ordinary restart qualifies. |

I first kept the wait after a recently heard start, for a copied image with the same static address. But the relay's packets then reach only the copy, so the
original counts as cut off and the wait detects nothing. It also stalled zones after a power cut that was followed by a leader's failure (random seed 214877), so it is gone. A robot of the first release gets a random port, so it waits after each start.

While tracing this I found that sightings could be lost: a relay dropped those that it made while a report was in flight, and a leader answered before its
conclusion was committed. That is why a new leader had to collect fresh ones for 2 s, which stalled a zone in 1 of 10,000 random runs.
A relay now keeps each period's sightings until a leader has settled them, and dates them by its own clock in the meantime. A new leader waits 1 s for those repeats.

`TestCopyThatStartsAsItsOriginalReturnsClearsNoZone` combines three outages with four times for the leader's failure. It passed on seeds 1 to 40, and fails without the address rule.
The checker no longer excuses a clone because its original had a fault shortly before, or because the ledger had an outage.

The list of duplicates moved from the report's response to the roster. Relays store that, so one that restarts without a quorum still withholds a copy's claims from other sites.

## Which machine is real

With those excuses gone, a random run found a false clear: after a power cut the copy registered first, counted as the original, and ended the duplicate
while the real robot was paused. A copy that rebooted during such a pause would have done the same, since a restart served as the operator's statement.

The original is now the machine that last ran alone, followed through restarts by its address. No other machine ends a proven duplicate. A replacement that overlapped
with its predecessor needs a new key, which it should get anyway. Requiring an operator in every case would remove the guess entirely, but then a robot would not recover by itself once its copy is off.
The checker's excuse for a robot that restarts beside its copy is gone too, unless the copy has run alone.

## Three more false clears

A model review of these rules found three, and a test showed each before its fix.

| Case | Change |
|---|---|
| A copy restarts from its own address during its 3.5 s. That voids the sightings so far, but the wait did not begin again. | It begins again. |
| A copy runs alone for 3.5 s, and then either machine registers. The copy became the original, and ended the duplicate while the robot was paused. | The ledger also follows the former original. If that is one of the machines, neither ends the duplicate. |
| The robot roams, and the copy gets the address from which the robot registered. The zone was clear 3 ms after the copy was ready. | A sighting has its address. Once a start is heard from another one, the next start waits. |

Preferring the former original would be wrong: a replaced controller that boots on a workbench leaves the same history as a robot that boots after its copy.
Following a roaming robot's address would take a commit for each report if relays see it at different addresses, so the ledger stores one flag for each start.
A copy can still get the old address before the robot's new one is reported, but until then the robot is silent to the ledger.

Relays drop a duplicate's claims, and used to repeat them only at their next replay, up to 2 s after it ended (random seed 1247689). They now do so at the next tick.
That seed then passes, so the checker keeps its limit. With all four changes, 748 random runs with a clone had no violation.

Two more random runs each needed a change. A registration's late answer counted as a sighting, so a robot that restarted twice within a second became its own duplicate.
And a copy that started during an outage of the ledger could not register before the original was paused. A relay now reports by itself a start that it hears a packet lifetime after another one asked to register.

The zone check (seed 23) then found a duplicate that never ended. After a loss of history the ledger had adopted a later incarnation of the robot, and took that for a second machine
that had run alone. Starts from one address now count as one machine.
