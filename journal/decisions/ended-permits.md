# Only an ended permit excuses a robot

## The problem

Model testers showed false clearances on `1fa760ee` with one cause: each excuse had its own idea of when a robot stops. An immobilization counted at once and left the lease,
a longer limit reached robots without a lease, a shorter one applied to earlier leases, and a former one counted for ever. [Permits](permits.md) has the argument that this entry extends.

## The rule

`permit.Permit` keeps *periods*. A period has the leases whose ages lie between two commits, and the longest limits that any of them can have. It ends with a revocation or a shorter limit.
`ComputeMotionEnd` is the latest of min(close, end of the period) + 1.02 (S + B), over the periods that began before the close. Confirmations after a restart, the wait outside the zone,
the stop guarantee, a lookahead, a parking, an immobilization and a statement of `off_site` all use those periods.

A period's limits must stay true after its end. A node applies the limit of its latest state to whatever age it has, so a longer `max_staleness` is withheld until the member may have a lease,
and its last revocation is older than that limit. A longer `braking_time` describes the machine, so it also raises the periods that have ended.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| What does a permit keep? | Two revocations and the highest former limits; a list of periods | The list, of at most 8, whose oldest two merge. It replaced seven fields. A third revocation no longer takes back a clearance. |
| Which revocation delays a longer limit? | That of a former start; any | Any. The holder's own lease from before a suspension lacks the messages of that time too. |
| Does the export say which limit a robot was sent? | A new key; assume at most 2 s | The assumption, which also holds for the exports of 0.4.0. A longer limit returns that long after the hold began. |
| How does the feed say "immobilized" or "lacks a closure"? | New blocks; the block `Parked` | `Parked`. A relay of 0.4.0 refuses a record with an unknown block. |
| Which robots may run an earlier bridge? | By `SoftwareVersion`; by an extension bit; all | The bit. Every build from a checkout reports `(devel)`. A wait of 3 s for all would break P5 for current nodes. The bit describes the node, so a bridge that is left running across an upgrade is not covered. |
| Is a node without a permit ready? | Always; never; unless its relay denies a lease | The third. A node that is merely cut off stays ready and grows stale, as documented. A gateway always stays ready, for its load balancer. |
| What does a report about a robot that is off site do? | Ends the statement; nothing; blocks while it is valid | The third. The first blocked a site for good after one late report, and the second ignores evidence. |

## Two holes in the first rule

**A refusal races with the lease.** "A robot that has refused a payload gets no lease" takes a commit, and a relay gives a lease as soon as the refusal resolves the message. Two additions close that:

- The ledger also revokes the lease of a robot that has not confirmed a payload after 2 s. That robot is stale by then, so this stops nobody.
- A relay that sees the refusal gives no lease until its ages are 3 s past the payload's arrival. A new relay does the same between the `Attach` and the repeated claims.

Waiting at the door from a revocation that follows each close was rejected without a measurement: it lengthens every wait, and never reinstates a slow robot while closes follow one another.
The two first assumed that a due revocation is committed within 1 s, which [a stalled disk refuted](../bugs/tdoor-01-lease-after-a-refusal.md). The leader now confirms no age that would end the relay's wait before that commit. They do not depend on what has excused the robot, so they cover a lookahead and a suspension too.
A relay of 0.4.0 lacks the second addition, so it [gets older ages](../bugs/released-relay-lease-after-a-refusal.md). The clearance of a *message* has neither: its payload may be a reopening, so a refusal ends that clearance but no lease.

**`off_site` was an excuse without a wait.** A removal left the feed's terms, and a robot that was declared off site stopped blocking at once. Both now follow the rule.

## The model

`lab/doormodel` has a second model with two machines, changes of both limits, parkings, immobilizations, removals, refusals and both kinds of bridge. Each of its 18 planted defects gives a collision.
Its first version let a longer `max_staleness` meet a `braking_time` that had been shortened, and found a collision. The ledger sends a longer limit only to a start with a registered guarantee,
whose `braking_time` stays the longest since that start, so the model now has that rule too. Two clauses only prevent waits or explain them, so tests of the code cover them: that a former limit ends, and the `problem` of a node.

## Cost

Simulated, one seed each, with 3 gateways, 20 scanners and 10 closes a second for 30 s. The figures of the commit before the rule and of one with it are equal to the microsecond, and no run had a violation.

| Scenario, reduced to that size | Clearance p50 / p99 |
|---|---|
| `zones-lookahead.yaml` with 60 robots; a tenth of the scanners paused | 43.5 / 64.5 ms |
| `site-zones.yaml` with 80 robots, and its faults | 89.1 / 3,065 ms |

Neither has a robot without `zone_state`, an earlier release or an immobilization. The [bug entries](../bugs/zones-ended-permits.md) have the longer waits in those cases.
