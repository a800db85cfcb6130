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
