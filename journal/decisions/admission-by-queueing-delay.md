# Admission by the queueing delay

## Problem

[The window](admission-window.md) stopped limiting exactly when a site stalled. A model review found the special cases that did that:
a minimum rate, a late closure that counted once, closures that were timed only at members with a recent receipt, and no limit for large payloads.

The simulator could not show this, so it first got [processors](../../lab/sim/processor.go). Nodes on one pay for datagrams, wake-ups, calls and handshakes, and follow the daemon's quota and discard.
With 200 devices and five gateways on 0.4 cores, 50 broadcasts a second then gave the collapse of the real runs: closures of 24 s, and 2,000 new links.

## The rule

**The limit of the backlog follows the site's queueing delay.** Each round of 100 ms multiplies it by 1 + 0.25 × (target − delay) / target, and by at least 0.8.

- The target is 60 ms. Below 12 broadcasts, which hold the usual load, it is 200 ms. An empty backlog admits one publish, so nothing starves.
- The delay is the age of the oldest sampled closure that a quarter of its connected targets lack, less the shortest recent one. It counts until that closure is confirmed.
- A shortage delays every message, and a closure least. So if a later message of any priority is confirmed first, the pending members have a fault of their own.
  They do not count until they confirm a closure on time. That, and presence, keep offline, paused and throttled robots from limiting the site.
- The limit grows only to twice the backlog, from 20 broadcasts. That also holds without closures, and for a new leader.
- A gateway's report of saturation needs no closure. It counts if it is the leader's, or if such gateways serve half of the members.
  In a run of six sites, one sender had waited up to 3.3 s while 96% of its targets were timely, and one machine of its site lacked CPU time. A report from that machine is the likely cause; it was not traced.
- In an overload it grows by at most 4% a round above the usual load, since relays then hold messages before they cause a delay.
  In four simulated pairs that lowered one closure p99 from 633 to 340 ms, and changed no other. It is not measured on real processes.
- The minimum rate only answers slow targets. It never passes this limit, and it ends while even the fastest 5% of the targets need over 1.5 s.
- Only the ledger's own site is measured, so a slow site delays no other.

Every kind of work now passes it:

| Work | Before | Now |
|---|---|---|
| A publish that the ledger held for its predecessor | The whole chain started with its first publish | Each needs room when its hold ends |
| A payload above 16 KiB | Ignored late closures | Counts as 16 KiB, and waits up to 2 s before it is staged |
| A wave of a rollout | No limit | An overloaded site admits no device. An assignment or a rollback is an operator's decision, and does not wait. |
| A `safety` flood to under 4 devices, or of large payloads | In no backlog | Counts; a message is charged for at least 12 targets |
| One sender's publishes to fast and to slow targets | One backlog | One for each selector |

`normal` and `bulk` messages to under 4 responding devices still count only until their commit. Their backlog is that of those devices' links, and must not refuse a publish to a throttled robot.

A model review then [changed five details](../bugs/slow-devices-limit-admission.md), so that slow devices do not stop the publishes to others.

## Each step

Simulated: five gateways, 80 scanners, 120 robots, 20 closures a second, 25 µs for a datagram, and 10 s of broadcasts from six Publishers. Seed 1.
Each cell has the closure p99 in ms, and the accepted broadcasts a second.

| Step | 1 core, 200 offered | 0.6 cores, 200 offered | 0.4 cores, 50 offered |
|---|---|---|---|
| Before | 958; 106 | 15,263; 20 | 23,615; 8 |
| The rule, without the minimum rate | 619; 88 | 15,866; 40 | 5,114; 8 |
| Held chains need room | 278; 82 | 330; 18 | 475; 13 |
| The simulated Publisher slows down like the real one | 313; 89 | 344; 36 | 456; 15 |

The largest cause was thus none of the review's: after a refusal, chains of 250 publishes passed the window at once.

## Results

Simulated, with the changes to failover and to the relays' hold of the same release:

| Case | Result |
|---|---|
| Three times the capacity, with the gateways or the whole machine confined (`lab/sim/overload_test.go`) | Closure p99 of 247 and 277 ms; 63 and 54 broadcasts a second, against 59 and 49 at the capacity. At `8f472926`: 722 and 889 ms; 50 and 30 against 59. |
| A stall of 10 s, of the gateways or of the whole machine | Closures that begin 4 s after it take at most 458 ms. The `normal` publishes of the stall need about 14 s more. |
| 30% of the robots killed, or throttled to 128 Kbit/s, at 150 broadcasts a second | 148 accepted; acceptance p99 of 84 ms. Measured before the last three changes of the rule. |
| `site.yaml` for 25 s, `peer-saturation.yaml`, `saturation-two-sites.yaml`; seed 77 | All pass. The acceptance p99 of small messages is at most 72 ms. |

Real processes: `half-cores.yaml` with data on tmpfs, on an otherwise idle machine of 32 cores. The three series ran side by side on separate cores.
`8f472926` and `8937543e` ran alternately, with seeds 4101 to 4103. The latter lacks the slow growth and the end of the minimum rate. Each cell has the closure p99 of the three runs, in ms.

| Confined | Before | After |
|---|---|---|
| Gateways to 1 core | 595, 314, 1,027 | 876, 451, 964 |
| All nodes to 4 cores | 1,496, 502, 1,227 | 811, 876, 1,049 |
| All nodes to 3 cores | 4,090, 463, 2,148 | 1,747, 876, 1,185 |
| Time that the machine waited for its host, s | 49, 141, 57 | 372, 34, 29 |

**The target of 500 ms is missed on real processes.** The longest closure fell from 4.6 s to 1.5 s, or to 2.4 s in the run with 16% steal. The runs vary too much to show more, and the second pair was better before.
The broadcasts' p99 ranged from 11 to 30 s before and from 15 s upward after, so throughput did not rise. Three of the nine new runs ended their drain of 20 s with deliveries pending, and one with expired ones; no old run did.
A smaller site at ten times its capacity then showed a cause: after the last closure, the minimum rate admitted 1,000 messages that it could not deliver.
Ending that rate cut the pending deliveries from over 110,000 to 16,000, in one run on a shared machine whose other load varied.

## What remains

- On 4 cores the closure p50 is about 100 ms, while the p99 of single seconds alternates between 200 and 1,300. The limit probably oscillates; that was not traced.
- Before any closure has met it, an overload starts with 20 broadcasts and grows for a few rounds (K39). With rare closures, each meets a full window.
- An origin does not see another site's closures (J53). That is the price of letting a slow site delay no other. While remote senders saturate a site, only its own senders wait.
- K31 and K33 still fail. Their stalls pause every node for 38 to 55% of the time while robots catch up, and were not traced again. J52 was not run again.

## What failed

| Attempt | Result |
|---|---|
| The review's prototype: no publish while a closure is late | Not built again. One zone that is off would block all `normal` traffic. |
| Keeping recent responders while the site is late | An idle site had none, so its first closure gave no signal: 200 broadcasts started, and a closure took 2.5 s. Used for the `safety` backlog too, it refused closures after 90 of 100 robots had failed. |
| No minimum rate against the limit of 1.5 s of confirmations either | With 18 of 20 robots paused or catching up, messages to the other two waited 2.4 s for admission. That rate now answers only slow targets, and never a late site. |
| Starting slowly only beside closures | Longest closure of the test for K39: 687 to 806 ms, against 436 to 590 |
| Dropping an unused limit at once | After an overload, each periodic burst started slowly, and its wait prolonged the overload. The limit now decays by 2% a round. |
| The first closure's delay as the baseline | A leader that started in an overload took that for the site's usual delay. It now assumes 150 ms for 5 s. |
| Targets of 100 and 250 ms | Closure p99 of 468 to 666 ms, against 306 to 557, for at most a sixth more throughput |
| A gain of 0.1; half the initial limits | No clear difference |
| Timing a closure from its proposal | No clear gain in the test for K39, over 8 seeds |
| Letting a Publisher's oldest publish wait 2 s | No change of throughput |

## Costs

- A burst at an idle site starts with 20 broadcasts instead of 80, and reaches 80 after 0.7 s.
- No rate is admitted in any case. While closures queue for over 200 ms, even the usual load waits and is refused, whatever delays them.
- A large payload can wait 2 s and be refused while closures are late.

## Changed checks

| Test | Change |
|---|---|
| `TestUsualLoadIsAdmittedHoweverLateDevicesAre`, `TestUsualLoadIsAdmittedWhileDevicesAreFiveSecondsLate` | They asserted the minimum rate. With the same faults, `TestLateClosuresAdmitOnePublishAtATime` and `TestUsualLoadIsAdmittedSoonAfterDevicesWereFiveSecondsLate` assert the rule. |
| `TestBurstStartsSlowlyOnlyBesideTimelyClosures` | Now `TestBurstStartsSlowlyAndIsNotRefused`: also without closures, and the whole burst must pass within 850 ms |
| `TestStagedPayloadDoesNotWaitInTheQueue` | It asserted the exemption. Now `TestLargePayloadWaitsForRoomOnlyBeforeItIsStaged`. |
| The ledger's `loadedSite` | Its paused robots are no longer reported as connected, which a relay does not do either |
| Two tests of `backlog` for the single decrease and the slow start | Replaced by `TestLimitFollowsTheQueueingDelay`. That of the minimum rate now requires that late closures stop it. |
| `TestClosuresStayTimelyWhenAnOverloadOfNormalPublishesBegins` | Still an expected failure, which now tries 8 seeds |
| The simulator's Publisher | After a 429 it sends only its oldest publish, as the real one does |
