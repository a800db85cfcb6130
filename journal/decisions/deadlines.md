# One deadline scheduler for offers

## Problem

Three feedback loops set the time of an offer: one per device, one per relay ([bursts](bursts.md)), and one for
[wide closures](wide-closures.md). A zone state could wait 528 ms, where its budget is 130. A patch's queue counted as congestion, so
`normal` p50 was 1,010 ms in `return-in-overload.yaml`. On `site.yaml` it was 330 ms against a target of 200, and closure p99 was 83 against 65.

All figures are simulated and in ms. The simulator has no CPU limit and no shared disk.

## Where a closure's time goes

A temporary trace followed the slowest robot of each closure, from the relay's receipt of the message to its receipt of the robot's claim.
Acceptance and the commit of the receipts add about 7.5 ms. The runs are the first 20 s of `site.yaml`, seeds 2 to 4.

| Closures by rank | In the relay | To the robot | Until durable | Back | Total |
|---|---|---|---|---|---|
| Fastest quarter, before | 0 | 15.3 | 10.5 | 13.1 | 38.9 |
| Median, before | 0 | 15.4 | 14.1 | 13.0 | 42.5 |
| Median, after | 0 | 16.3 | 11.7 | 13.6 | 41.6 |
| 98 to 99.5%, before | 9.2 | 25.7 | 15.1 | 18.5 | 68.5 |
| 98 to 99.5%, after | 3.8 | 22.3 | 16.5 | 18.8 | 61.4 |
| The rest, before | 6.9 | 57.7 | 14.0 | 21.3 | 99.9 |

"After" is the row "headroom 1" below. The median waits for a sync in progress, and the p99 for the radio's queue and for credit.
The rest is probably the loss of both copies: 0.01% for each of 25 robots and each direction is 0.5% of closures.

## Design

- Each offer gets a deadline from its class. At a device's earliest deadline, all its offers leave together.
- Bursts start in deadline order, at the lowest rate that meets all deadlines, and not before a quarter of the hold.
- Deadlines count from a message's arrival, so a zone's robots sync together on all relays without a common clock. The earlier
  phases kept them apart on purpose, and the slowest robot of a median closure was in a sync in 70% of cases. That is now 30%.
- Only a busy device waits, and for no longer than it has been busy. A sender that waits for each receipt never makes it busy.
- One proportional controller adds 4 times the median lateness of receipts to the holds (16 times for wide closures). It decays with a half-life of 3 s.
- Patches yield to a peak of live traffic byte for byte, and run faster between peaks (`link/airtime.go`).

## Attempts

The first 20 s of `site.yaml`, on two or three of the seeds 2 to 4. Each run has only 14 closures above its p99.

| Design | Closure p99 | `normal` p50 | Longest patch | Kept |
|---|---|---|---|---|
| Before | 75 to 82 | 328 to 339 | 8,010 to 8,300 | |
| A hold of 200 ms, and each zone's bursts at one instant | 102 to 124 | 363 to 381 | 8,170 to 8,470 | no |
| That, with `normal` data at half rate in 2 ms steps | 99 to 123 | 349 to 375 | 8,200 to 8,750 | no |
| Bursts paced at twice the lowest sufficient rate (headroom 2) | 91 to 101 | 267 to 314 | 8,200 to 8,390 | no |
| That, and patches yield | 81 to 100 | 234 to 252 | 9,230 to 9,270 | no |
| Headroom 1, a hold of 170 ms, bursts of up to 30 ms instead of 12 | 66 to 72 | 217 to 224 | 9,090 to 9,380 | yes |
| That, with patches 10% faster and link bursts of 3 ms instead of 8 | 66 to 79 | 217 to 227 | 7,960 to 8,180 | the 10% |
| The same with 4 ms, and twice the credit reserve for closures | 63 to 78 | 220 to 229 | 7,900 to 8,330 | no |
| The kept design with a hold of 130 ms; 7% more syncs | 76 to 78 | 190 to 202 | 8,360 to 8,630 | no |
| The earlier scheduler, and patches yield | 68 to 81 | 329 to 337 | 9,900 to 10,270 | |

Wrong guess: that aligned syncs would be the large gain. They gain 0.6 ms of the median, and without pacing they made the tail much worse.
During a patch the radio carries 250 to 275 of its 300 Mbit/s, so any peak becomes a queue. What mattered was a constant sum.

## Result

The whole `site.yaml`, on seeds 11 to 13, which were not used for tuning. Means of three runs; the last three columns are per delivery.

| | Closure p50 | p99 | p99.9 | `normal` p50 | Longest patch | Syncs | Datagrams | Wake-ups |
|---|---|---|---|---|---|---|---|---|
| Before | 50.1 | 83.5 | 125 | 331 | 8,260 | 0.658 | 5.55 | 6.84 |
| The scheduler alone | 49.9 | 92.1 | 156 | 251 | 8,290 | 0.707 | 5.61 | 7.12 |
| **And patches yield** | 49.5 | 74.9 | 118 | 222 | 8,560 | 0.727 | 5.65 | 7.20 |
| Target | 47 | 65 | 110 | 200 | | | | |

Every target is still missed. One run each of other fleets:

| Scenario | Before | After |
|---|---|---|
| `slow-radio.yaml`: closure p99; patch | 265; 43,850 | 277; 44,000 |
| `peer-patch.yaml`: closure p99; patch | 32; 7,650 | 33; 7,400 |
| `peer-saturation.yaml`, 6 s: `normal` p50; p99; syncs per delivery | 148; 367; 0.117 | 207; 227; 0.057 |
| `catch-up.yaml`: longest healthy delay | 1,770 | 1,730 |
| `mass-return.yaml`: closure p99; longest healthy delay | 98; 1,817 | 100; 1,734 |
| `return-in-overload.yaml`: `normal` p50 | 996 | 290 |

Those runs had a gain of 16 for all holds. `bulk-overload.yaml` then showed a regression: on a full radio a longer hold makes each
zone's burst larger, which lengthens the queue and so the hold. Seed 2:

| Controller | Closure p99 | `normal` p50 |
|---|---|---|
| The three earlier loops | 110 | 382 |
| A gain of 16 | 202 | 555 |
| That, with a different share of the backoff for each device | 171 | 483 |
| That gain, only for broadcasts | 145 | 278 |
| Lateness without the link's queue delay, which might also hide a busy processor | 133 | 258 |
| **A gain of 4** | 136 | 305 |

So closures on an overloaded radio remain slower than before, probably because a zone's bursts still coincide.

Not built: a second sync for a closure beside the one in progress. The simulator would show a gain, but the lab's disks serve one sync at a time.
