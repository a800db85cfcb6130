# One patch budget for each relay

## Problem

Six accepted patches all expired, although the first needed half of its retention. In `zones-lookahead.yaml` a patch took 33 s.
The guess was that the radio was badly used. It was not: a trace of the emulator showed it 94 to 97% busy. **The bytes went to the wrong patches.**
Each link had its own delay window, and a millisecond of error in its base changed its share severalfold. So some robots were three patches ahead of others.

All figures are simulated with `--tick 1ms`, one run each, unless they say otherwise.

## Design

- **One rate.** A relay's patches share a token bucket (`link/patch_budget.go`). Its rate is the sum of their links' rates, times `exp(-queue / 2 ms)`.
- **One measurement.** The queue is the lowest of eight samples from all those links, averaged over 3 s (`link/shared_queue.go`). All relays of a radio see the same queue, so they agree on the rate of a link without any message.
  A slow robot, or one full radio among several, does not raise that minimum, and is left to its delay window.
- **One order.** The bucket serves the patch that would end first in equal turns since its arrival. That is the oldest, among patches of one size. A strict order by age would let a large patch block a small one, which P5 forbids.
- A link takes a quantum of 4 ms only when it has sent the last. A paused or throttled robot thus holds one quantum, and keeps its rank for its return.
- On a full radio, all relays pause before each second of the wall clock. A delay that outlasts the pause is a longer route.

It replaces the pacer of each link, the shared turns of exhausted windows, the slowdown, the limit on the jitter allowance, the ban on route probes beside closures,
and three exceptions for a late patch, which took the closures' credit and their redundancy.

## Each limiter switched off, before the change

`return-in-overload.yaml`, seed 23. The limit of the longest delay is 2 s.

| Off | Closure p99, ms | Longest healthy delay, ms | Now |
|---|---|---|---|
| None | 114 | 468 | |
| The higher target of a backlog | 109 | **27,561** | Kept |
| The ban on route probes beside closures | **162** | **14,233** | Deleted: the budget ignores the probes' results |
| The limit on the jitter allowance | **134** | 740 | Deleted: no effect under the budget (157 against 157, and 168 against 152) |
| The patches' queue in the slow path's test | 110 | 943 | Kept |
| The patches' queue in a backlog's target | 106 | 707 | Kept: without both, one of two runs under the budget had 2,142 |
| The pacer of each link | 122 | 522 | Replaced |
| The turns of exhausted windows | 107 | 548 | Deleted |
| The slowdown | 112 | 470 | Deleted |
| The exceptions for a late patch | 104 | 468 | Deleted, except for its rate |
| The clock that live data stops | 116 | 552 | Kept: beside doors, the radio's use falls from 96 to 87% without it |
| The inherited base; its extension | 115; 106 | 528; 476 | Kept: `TestNewLinkKeepsTheInheritedBaseOnAFullRadio` fails without the extension |
| Route probes | 105 | 519 | Kept: a longer route then takes a patch 35 to 59 s instead of 5 |
| Hold probes; the slow path; the closures' reserve; the long burst | 123; 112; 109; 114 | 536; 466; 601; 468 | Kept: this scenario lacks their triggers |

One scenario and one seed resolve only large effects. The other fault scenarios ran only with the result.

## What failed

"Six patches" is the time of the first of six patches of 1 MiB to 20 robots on 16 Mbit/s. The radio needs 11.2 s for it.

| Attempt | Result |
|---|---|
| A head start of 4 MiB for a late patch | A robot that had finished the first patch was late for the second, and overtook the others. Six patches: 15 s to never. The rank now comes from the message's arrival. |
| Small payloads also set the rank | A returning robot's updates erased its priority, and 2 patches expired |
| The budget uses the base that route probes have raised | A probe's answer meets the queue that forms after the pause. One raised base hides the queue, which raises more bases: `normal` messages took up to 21 s. |
| A queue of 3 ms for each factor of e, with the windows' old target | The windows limited before the budget did. Six patches: 13.5 to 29.8 s over 8 runs, against 12.4 to 15.9 with 2 ms. |
| An average over 1 s | The share oscillated by a factor of 3, and three patches took 24.1 s instead of 23.2 |
| The share recovers only while the queue is empty | A bias of 1.5 ms between relays gave one of them 8 times the rate of another |
| The pause takes back unsent quanta; a route must last 1.5 s | No gain |
| The quantum is requested after the link's own windows | Hold probes were lost: 8 patches under power save took 110 s instead of 26 |
| A longer route counts from the lowest estimate of a round | Its noise remained as a queue, and a patch took up to 16 s instead of 6 |
| No pause | `normal` messages took 2.6 s in one of two runs, while the budget still used raised bases. It was not tried again. |
| Every slow path's `normal` data obeys the delay window | Closures on a throttled path took up to 336 ms instead of 150. It now applies only at a delay of 65 ms. |

## Result

Pending.
