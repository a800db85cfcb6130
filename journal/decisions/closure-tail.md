# The closure tail, cause by cause

## Problem

The [deadline scheduler](deadlines.md) missed every latency target of `site.yaml`, and was slower than the first release on
`peer-saturation.yaml`, `peer-patch.yaml` and `bulk-overload.yaml`. Figures are in ms, and simulated unless they say otherwise.

## Where the time went

A temporary trace followed the slowest healthy robot of each closure, from the relay's receipt of the message to its receipt of the claim.
It also read the emulator's queues. Consensus adds 7 to 8 ms. "Before" is the whole `site.yaml` with seed 3, and "after" the mean of seven other seeds.

| Closures by rank | In the relay | To the robot | Until durable | Back | Total | Radio queue, down + up |
|---|---|---|---|---|---|---|
| Fastest quarter | 0 | 15.3 | 10.2 | 13.0 | 38.5 | 0.6 |
| 98 to 99.5%, before | 3.3 | 25.1 | 16.6 | 20.0 | 65.0 | 15.1 |
| The rest, before | 1.0 | 78.9 | 11.4 | 13.7 | 105.1 | 5.4 |
| Median, after | 0 | 16.1 | 11.1 | 13.6 | 40.8 | 1.2 |
| 98 to 99.5%, after | 1.4 | 22.2 | 15.9 | 18.2 | 57.7 | 10.8 |
| The rest, after | 1.3 | 48.8 | 12.4 | 19.4 | 81.9 | 8.9 |

It showed four causes:

1. **The radio's queue.** Live traffic takes 140 of its 300 Mbit/s, and a patch 110. The patches' rate followed a peak only after about 20 ms.
2. **Credit.** A burst or a patch left room for one closure in the robot's window, and the busiest zone often gets three in a round trip.
3. **A new segment** took a directory sync and a data sync in one job, so a closure behind it was durable after 30 ms. Once the queue was short,
   60 to 75% of the closures around the p99 had this cause.
4. **The loss of both copies** waited for the probe, which every later packet postponed: up to 150 ms in all.

## Attempts on site.yaml

Each row compares with the same seeds without its change. The p99 of one run varies by about 3 ms, so smaller gains are uncertain.

| Change | Runs | Effect | Kept |
|---|---|---|---|
| **Patches run on a clock that live data stops** (`link/airtime.go`) | 2 of 20 s | p50 49.4 to 48.8; p99 69.6 to 65.9 | yes |
| **Bursts leave after a fixed interval, at a multiple of their mean rate** | 2 of 20 s | `normal` p50 224 to 199; p50 49.4 to 49.0; p99 69.6 to 72.8 without that clock | yes |
| Instead, the earlier scheduler with a hold of 120 ms | 4 of 40 s | The same `normal` p50 and p99; p50 0.35 higher, because a zone's syncs scatter | no |
| **Credit for three closures instead of one** | 2 of 20 s | p99 69.6 to 62.6 | yes |
| **Segment files share a directory sync** | Seed 3 | A new segment precedes 2% of the closures around the p99 instead of 75%; p99 63.5 (60 s) to 61.1 (40 s) | yes |
| **Safety data has its own timer** (`link/hedge.go`), 8 ms before the probe timeout; **12.5 ms** | 4 of 40 s | p99.9 114 to 103; to 92. `slow-radio.yaml` p99 290 to 255 | yes |
| **A patch that is requested 5 s late gets the full rate** | Seed 42 | Longest patch 19.2 to 12.8 s | yes |
| **A hold ends with the last offer that it can expect** | 4 of 40 s | `normal` p50 187 to 181; 2% more syncs | yes |
| **An interval of 60 ms instead of 75** | 7 of 60 s | `normal` p50 178 to 168; p99 65.5 to 63.9; 4% more syncs | yes |
| **A safety burst leaves `normal` offers behind during a peak** | Seed 42 | p99.9 119 to 107; p99 unchanged | yes |
| The mean rate counts started bursts; or a spread of 260 ms instead of 130 | 4 of 60 s | None alone | |
| **Both, with 1.7 times the mean rate instead of 2** | 4 of 60 s | p99 66.3 to 63.4; `normal` p50 168 to 177, p99 316 to 382 | yes |
| Backlogs also yield to the patches' clock | 4 of 60 s | p99 66.3 to 64.4 alone, nothing on top of the last row | no |
| Closures delay the next burst | 4 of 40 s | p99 62.5 to 62.1 | no |
| Patches in bursts of 4 ms instead of 6 | 4 of 40 s | p50 0.1 lower; more wake-ups | no |
| The probe repeats the last `normal` packet | 4 of 40 s | None | no |

- Wrong guess: that only the radio mattered. The segment's second sync had never been suspected.
- The first clock measured live data only against its own mean. The first closures after a quiet period then stopped every patch for 0.6 s, which
  `TestSharedRadioKeepsAShortQueue` found. The mean now has a lower bound.
- The early timer first repeated every closure to a device that only acknowledges. It is early only on a link that has lost a packet.
  There, a device whose sync takes over 20 ms may still get a third copy.
- Seed 42 twice has three or four site-wide closures and three notices within 220 ms. The closures alone need about 200 Mbit/s to keep their bound of 130 ms.

## Result

The whole `site.yaml` on seeds 61 to 67, which were not used for tuning. The later build also has the same day's changes to consensus, worth about 0.7 ms.

| Means | Closure p50 | p99 | p99.9 | `normal` p50 | Longest patch, median | Syncs per delivery |
|---|---|---|---|---|---|---|
| Before, with the credit reserve | 49.5 | 75.8 | 108 | 227 | 8,450 | 0.705 |
| After | 47.6 | 66.1 (62 to 69) | 93 | 179 | 8,060 | 0.655 |
| Target | 47 | 65 | 110 | 200 | | |

With no queue and no sync in progress, the devices need 38.5 ms, and consensus adds 6.8. The median is 2.3 ms above that limit. More than 1% of closures
follow another within one sync, so the limit of the p99 is 10 ms higher, at 55 ms. The other 11 ms are the radio's queue during clusters of site-wide messages.

On real processes (32 cores, one shared disk), the gain in the tail did not appear. The two commits alternated on seeds 71 to 73, with up to 3% steal:

| `site.yaml` | Closure p50 | p99 | p99.9 | Acceptance p99 | `normal` p50 |
|---|---|---|---|---|---|
| `c4f6e53` | 57.4, 58.1, 57.2 | 96, 82, 80 | 117, 120, 131 | 14, 15, 14 | 238, 239, 237 |
| `3434366` | 54.7, 54.5, 56.6 | 89, 86, 104 | 122, 129, 140 | 27, 24, 36 | 195, 196, 204 |
| That on tmpfs, seed 72 | 53.5 | 86 | 106 | 19 | 194 |

The slow acceptances were periodic. An execution trace of the leader showed a stall of 12 to 23 ms once a second, when it proposed the merged `applied` facts.
The simulator has no CPU time, and so hid this. With those facts proposed every 60 ms, 2 closures of 2,123 were accepted after 20 ms or more, instead of about 20.
That run's p99 was still 87 ms, on a loaded machine, and later runs were too noisy to compare. The spacing is now 200 ms, which by proportion leaves 3 to 5 ms. A phase of its own for each relay's replay of claims did not remove the stalls.

Of three rounds of the other workloads, only one had no steal:

| Workload | First release | After |
|---|---|---|
| `peer-patch.yaml`: closure p50 / p99; patch | 159 / 239; 7,900 | 129 / 258; 6,510 |
| `peer-patch-own-disks.yaml`: closure p99; patch | NATS 99, Mosquitto 94; 8,410 | 107; 6,430 |
| `peer-saturation.yaml`: `normal` p50 / p99 | 126 / 310 ([earlier](../measurements/release-timings.md)) | 152 / 237 |
| That, with receipts reported every 10 ms instead of 30, and committed every 5 instead of 20; 3% more CPU | | 131 / 211 |
| `closure-behind-patch.yaml`: closure p99; patch | | 4,444; 4,820 |

So the shared disk causes about 60% of the p99 of `peer-patch.yaml`, for every system. Half of NATS's 99 ms would be only 20 ms above one round trip and one sync.
A wide closure had waited 130 ms under any congestion, so three shared a sync. With a cap of 55 ms the p50 fell from 224 to 160 ms on a loaded machine, and with the kept rule it was 122.

## Other scenarios

| Scenario | Cause and change | Result |
|---|---|---|
| `bulk-overload.yaml` | A queue raised each link's variation, and so its window's target. The allowance is now at most twice the mean difference between consecutive samples of the relay, in which a shared queue cancels. | Closure p99 122 and 136 to 112 and 109 (first release: 121 and 118). With half that allowance, 101 and 105, but one patch of `slow-radio.yaml` took 5% longer. |
| `peer-saturation.yaml` | The zone state after a registration counted as a closure, and spread the first second's bursts. | `normal` p99 over 4 s, 314 to 181 |
| 64 MiB to 8 gateways beside closures | Bulk data between relays had a fixed quarter of the rate. It now grows to 58%. | 14.8 to 6.6 s. Without closures it takes 3.8 s, because the leader sends every copy. |
| Recovery after a pause | It had seemed to regress. It depends on whether a robot of the busiest zone was paused: its 450 KB need 370 ms, the handshake and the receipt 80, and slow start 130. | Means of the same seven seeds: 581 in the first release, and 567 to 751 in variants of this design. Single runs reach 1,050. |

## A closure behind a patch

[The earlier entry](backlog-priority.md#a-closure-behind-a-patch) has the limit: a lost packet holds credit for 1 s. The slowest of 36 transfers loses about
2.6%, so 55.8 KB allow 55.8 / (27.5 ms + 2.6% × 1.03 s) = 1.03 MB/s after the first second. Its 4.57 MB then need 4.25 s. Acceptance, the offer, slow start and the receipt add
0.3 s, which gives 4.55 s against the limit of 4.5 s. Each row is the mean of seeds 21 to 36 of `closure-behind-patch.yaml`.

| Design | Closure p99 (limit 4,400) | Longest patch | Kept |
|---|---|---|---|
| Before | 4,529 | 4,930 | |
| **The patch of a sender of closures is promoted from its staging on, gets a gateway's large grant at once, and may use the closures' reserve while half a window is in flight** | 4,287 | 4,730 | yes |
| That, and no short packet at the end of each block | 4,260 | 4,660 | no |
| That design with an initial window of 12 datagrams | 4,241 | 4,670 | no |
| With an acknowledgement for every packet | 4,291 | 4,720 | no |
| With the last retransmissions sent twice | 4,315 | 4,730 | no |
| With the robot's 4 KiB for handshakes lent to lost packets | 4,079 | 4,500 | no |
| With its standby's share too, which is the whole buffer | 3,916 | 4,340 | no |
| Lost packets hold no credit, which breaks P3 | 3,827 | 4,240 | no |

The last three are prototypes without the receiver's accounting. Lending those shares would leave a robot unable to dial, or without a standby, during a patch.
On four seeds, the faster staging gained 0.25 s by itself, and the reserve 0.21 s.
