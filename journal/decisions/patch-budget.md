# One patch budget for each relay

## Problem

Six accepted patches all expired, although the first needed half of its retention. In `zones-lookahead.yaml` a patch took 33 s.
The guess was that the radio was badly used. It was not: a trace of the emulator showed it 94 to 97% busy. **The bytes went to the wrong patches.**
Each link had its own delay window, and a millisecond of error in its base changed its share severalfold. So some robots were three patches ahead of others.

All figures are simulated with `--tick 1ms`, one run each, unless they say otherwise.

## Design

- **One rate.** A relay's patches share a token bucket (`link/patch_budget.go`). Its rate is the sum of their links' rates, times `exp(-queue / 2 ms)`.
- **One measurement.** The queue is the lowest of eight samples from all those links, averaged over 3 s (`link/shared_queue.go`). All relays of a radio see the same queue, so they agree on the rate of a link without any message.
  A slow robot, or one full radio among several, does not raise that minimum, and is left to its delay window. Where most links share a queue, [the few others are exempt](../bugs/tradio-01-full-radio-starves-another-path.md).
- **One order.** The bucket serves the patch that would end first in equal turns since its arrival. That is the oldest, among patches of one size. A strict order by age would let a large patch block a small one, which P5 forbids.
- A link takes a quantum of 4 ms only when it has sent the last. A paused or throttled robot thus holds one quantum, and keeps its rank for its return.
- On a full radio, all relays pause before each second of the wall clock. A delay that outlasts the pause is a longer route.

It replaces the pacer of each link, the shared turns of exhausted windows, the slowdown, the limit on the jitter allowance, and the ban on route probes beside closures.
A late patch used to take the closures' credit and their redundancy. It now does so only where safety data takes a tenth of the link.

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
| The exceptions for a late patch | 104 | 468 | Narrowed |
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
| A late patch never takes the closures' redundancy | At 3% loss and 80 closures a second on 5 Mbit/s, 2 of 3 seeds missed P5. With the narrow exception, 0 of 12 do. |
| The detector of a throttled gateway asks only the delay windows | The budget kept the queue below their target, and 3 of 4 seeds of `throttled-pair.yaml` missed P5. It now asks the budget too: 0 of 8. |
| Every slow path's `normal` data obeys the delay window | Closures on a throttled path took up to 336 ms instead of 150. It now applies only at a delay of 65 ms. |

## Result

"Before" is `6c470a40`. Most "after" runs precede the last small corrections.

| Scenario | Before | After |
|---|---|---|
| `patches-beside-doors.yaml`, seed 4: longest patch; violations | 45.2 s; 2 | 24.0 s; 0 |
| Its clearance p50 / p99; the radio's use and mean queue | 56.6 / 101 ms; 97%, 7.3 ms | 54.7 / 84 ms; 96%, 4.2 ms |
| `throttled-patches.yaml`, seed 1: longest patch; violations | 31.4 s; 4 | 30.0 s; 0 |
| Its clearance p50 / p99 | 66.6 / 383 ms | **69.4 / 570 ms** |
| `zones-lookahead.yaml`: longest patch; violations; clearance | 32.7 s; 4; 58 / 104 ms | 20.4 s; 0; **64** / 98 ms |
| `zones-lookahead-faults.yaml`: the same | Not run | 15.9 s; 0; 69 / 3,071 ms |
| Patches of 64 KiB to 8 MiB on 40 Mbit/s: violations; closure p99 | 2; 128 ms | 0; 118 ms |
| `return-in-overload.yaml` with a gateway's restart, two seeds each: closure p99 | 214 and 214 ms in 32 s | 126 and **216 ms** in 45 s, with other seeds |
| `site.yaml`: closure p50 / p99; longest patch | 57.8 / 69.7 ms; 8.1 s | 57.7 / 70.4 ms; 7.9 s |

Other changes landed between those runs. `patches-beside-doors.yaml`, seed 4, has a clearance of 70 / 120 ms, a patch of 42.5 s and 2 violations at `14c93758`, just before this change, and 63 / 101 ms, 35.7 s and none after it.
So that clearance rose by 14 ms between `6c470a40` and `14c93758`. The cause was not traced. With the default tick, `return-in-overload.yaml` now has a closure p99 of 111 and 123 ms (seeds 24 and 25).

Three patches on 30 Mbit/s move payload at 86% of the radio's rate, of which headers and losses leave about 94%.
The first of the six patches takes 13 to 16 s of the possible 11.2, because the relays' estimates differ, and a relay that has finished starts the next patch.

By itself, the order shortened the longest patch of a shorter `patches-beside-doors.yaml` from 18.9 to 17.2 s, and the shared rate from 20.4 to 18.9 s, in an early version.

### Real processes

On 32 cores, `14c93758` alternated with `49018695`. The host withheld CPU time in most runs, so the cells have the steal in percent. The runs of the candidate also contain the second table, so its waits for the host are not comparable.

| 19 s of `site.yaml`, seeds 7401 to 7403 | Before | After |
|---|---|---|
| Closure p50 / p99, ms (steal) | 247 / 803 (48), 57.6 / 82 (6), 56.6 / 80 (5) | 56.0 / 85 (3), 54.4 / 73 (2), 58.3 / 87 (7) |
| Longest patch, s | 14.1, 8.2, 8.3 | 8.0, 7.5, 7.3 |
| Gateways' CPU time, s | 65, 57, 56 | 56, 53, 57 |

Neither the tail nor the CPU time differs by more than the noise.

| After, whole runs | Violations | Longest patch (limit 15 s) | Clearance p50 / p99, ms | Steal |
|---|---|---|---|---|
| `zones-lookahead-faults.yaml`, seed 7401 | 0 | 25.8 s | 137 / 3,070 (limits 100 / 3,300) | 0.2 |
| The same, seed 7403 | 0 | 21.6 s | 139 / 3,074 | 8 |
| `zones-lookahead.yaml`, seed 7402 | 0 | 30.5 s | 112 / 453 (limits 50 / 80) | 14 |

**Both scenarios still fail their limits.** Release 0.4.0 had 2 to 6 violations in the first, but a clearance p50 of 90 ms. The commit before this change was not run on them, so the cause of the higher median is unknown. In the simulator, this change lowers it.

## What stands in the way

In `zones-lookahead.yaml`, safety data takes 34 Mbit/s of the radio's 300, `normal` data 92, and the robots' answers 17. That leaves 157 for patches, and about 145 at the measured use of 96%.
A patch to 50 robots needs about 1,790 Mbit with its headers, and one arrives every 10 s. In perfect order the fifth therefore ends about 20 s after its publish, and 17 s on a radio that is always busy. **No schedule meets 15 s**, unless live traffic shrinks by a tenth or more.

Not tried: releasing the quanta of 3 to 4 ms together, which would save a gateway's wake-ups and lengthen the bursts in front of closures.
