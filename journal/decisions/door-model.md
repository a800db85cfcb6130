# Checking a clear zone without a receipt

## The problem

Suspension, parking and `lookahead` let a zone be clear although a robot has not confirmed, and sooner than the stop guarantee did.
The checker took any robot with a permit and without the closure for a violation, and looked only at the instant of the answer.
The first is too strict for `lookahead`. The second is too weak for a suspension, whose danger is a permit that comes *after* the answer.

## The model

`lab/doormodel` was written from the rule's text, before the product's code. Its property is physical: from a clear answer until the
release, no robot without the closure moves in or into the zone. Its 13 configurations have up to 550,069 states each, and take 15 s of CPU; three larger ones pass with `-exhaustive`.
Each of 26 mutants and one broken assumption (a robot that is faster than its feed says) has a counterexample.

Relays have no state in it. One *confirmation* stands for every age that a relay holds or that is in transit, and a lease step picks any
prefix of the feed at or after it. That covers any number of lagging relays.

| The text allowed | Counterexample | Rule |
|---|---|---|
| A return with "a commit and the current state", checked when it is proposed, or met by publishing the state first | The robot is back and has everything at time T. A zone closes and is clear at once. The return commits. A relay then hands out the age of T, as it does to any robot that lacks the newest state, and the robot drives on the open state. | Either the ledger checks the confirmation when it applies the return, or a relay passes on only ages that begin after it has that record. Both are safe in the model. The same holds for unparking and for a spare's first position. |
| A stop time that is fixed at the suspension | A longer `max_staleness` sends a new state, which revives the old age | Use the limits at the evaluation |
| A replicated date of the suspension | Suspend, return, suspend: the first date commits late | The date names its record |
| "A finite deadline" for `lookahead` | Lapsing is switched off and on again, which gives an old report a new deadline | That erases the `lookahead` |

Two mutants that I expected to fail did not, and were dropped: a return that also ends a park, and a registration that ends a suspension.
Each leaves the robot with the current state, so no person is at risk. Three mutants of `lookahead` survived at first, because the model
could not evaluate at the instant of a deadline. That slack of one tick hid exactly a missing `braking_time`.

Not modelled: clock rates, two machines with one key, and a lapsed robot that drives under another history.

## The lab

With `positions`, a site's zones form a ring, and its robots drive at full speed while they have a permit or brake.

| Option | Verdict |
|---|---|
| Report a robot whose recorded path enters a clear zone | A short `lookahead` shows only if a silent robot happens to head for that zone from the right distance |
| Report a robot that *could* enter on any path, from where it is | Chosen. It includes the first, and the feed promises exactly this. |

Without a stated `lookahead`, every robot counts as next to every zone, so existing scenarios are judged at least as strictly as before.
A robot that has the closure counts as obeying it at once, as the design's `delivered` level assumes.
On real processes the driver cannot see permits in time, so reported positions move all the time. The checker's bound holds for any path.

## Planted defects

`lab/mutation` has eight for these rules, and the checker reports each. Five survived my first scenarios:

- Both defects of parking did, because the simulator's parks had no ticket, and the driver ignored their refusal. A refused park now fails the run.
- An old age after a return, the model's first counterexample, needs an age to overtake the state. Both share a link, so a slow link shows it
  in one run of three. A robot whose sync takes 150 ms shows it in every run.
- A relay that ignores a suspension does no harm by itself: the ledger reinstates the robot before its second poll. The defect also omits the return.
- A `lookahead` that counts after the deadline was stopped by a second rule, which ends a clear answer's validity there. The defect now extends the deadline.

Of 1,000 random runs with all these faults and working parks, none had a false clearance. Seed 4227 had a late delivery between sites, which I did not trace.
Seed 910032 showed a fault of the checker: no later report replaces an outdated one for a robot that the feed omits.

## Changed checks

| Check | Change |
|---|---|
| `zone early_stop_guarantee` | **Weaker, by the new rule:** the wait may count from the end of the robot's last permit, since a suspension needs a silence of `max_staleness`, or from a later restart, clone or park, each of which revokes its leases. It counted only from the close. |
| `zone unconfirmed_robot`, `clearance false_clear` | **Weaker, by the new rule:** a parked robot or a spare needs no receipt; `zone moving_robot` and `park lease` cover it. **Stricter:** a robot without a position counts as in the zone, and a duplicate blocks from anywhere. |
| `zone moving_robot` | Stricter: it includes the braking time of a robot outside, every permit until the release, and paused or dead robots on real processes |
| `clearance false_clear` | Stricter: a machine that lacks the message must have no lease if a clone has confirmed for it, or if it is a target outside the zone and has a fault |
| The planted defect "duplicate is not detected" | Expects `unconfirmed_robot` in place of `early_stop_guarantee` |
| `TestZoneRules/restarted robot without the closure` | Also expects `moving_robot` |
| Random runs | In half of those that close zones, driving replaces the `move` faults, so those seeds differ from earlier ones |
