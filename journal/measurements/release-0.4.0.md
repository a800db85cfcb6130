# Timings of 0.4.0

These runs are the source of the brokers' figures in [docs/performance.md](../../docs/performance.md). Every run is listed, and none was repeated. Each series had a fresh 32-core AMD EPYC virtual machine that ran nothing else.
The two sides alternated, the older one first, without a warm-up run. The seeds 9401 to 9403 were new. Scenarios ran whole, and their files are identical in the commits that have them. **No run had a violation.** Times are in ms, CPU time in seconds, and steal in percent.

## Against 0.3.0

`6453619a` alternated with `a102d81a`. The present lab waits 2.5 s before it loads a large fleet, so `a102d81a` got the same wait. Every run met its `expect` block.

```sh
# Only in the checkout of a102d81a:
sed -i 's/^\t\te.startUsage, e.loop.startedAt = e.cluster.GetUsage(), time.Now()/\t\tsleepWithContext(e.loop.ctx, 2500*time.Millisecond)\n&/' lab/run/run.go
go build -buildvcs=false ./cmd/kernwick
for name in site site-zones peer-saturation; do ./kernwick lab run scenarios/$name.yaml --seed $SEED --report $name.json; done
```

| Scenario | Commit | Seed | Closure or clearance p50 / p99 | Broadcast p50 / p99 | Longest healthy delay | Deliveries per CPU-second | CPU of gateways / devices | Steal |
|---|---|---|---|---|---|---|---|---|
| `site` | `a102d81a` | 9401 | 56.5 / 89.9 | 194 / 410 | 637 | 1,654 | 178 / 158 | 0 |
| | | 9402 | 55.2 / 84.5 | 196 / 398 | 603 | 1,749 | 172 / 150 | 0 |
| | | 9403 | 55.0 / 80.4 | 196 / 398 | 759 | 1,878 | 161 / 141 | 0 |
| | `6453619a` | 9401 | 54.5 / 75.2 | 192 / 390 | 558 | 1,700 | 163 / 164 | 0 |
| | | 9402 | 54.5 / 67.8 | 196 / 384 | 508 | 1,702 | 165 / 166 | 0 |
| | | 9403 | 55.0 / 71.1 | 194 / 408 | 650 | 1,685 | 167 / 169 | 0.1 |
| `site-zones` | `a102d81a` | 9401 | 1,331 / 3,084 | 194 / 396 | 458 | 908 | 217 / 232 | 0 |
| | | 9402 | 1,317 / 3,085 | 196 / 395 | 555 | 887 | 223 / 238 | 0 |
| | | 9403 | 1,352 / 3,084 | 195 / 384 | 522 | 932 | 219 / 234 | 0 |
| | `6453619a` | 9401 | 156 / 3,073 | 222 / 402 | 540 | 813 | 202 / 301 | 0.2 |
| | | 9402 | 455 / 3,111 | 329 / 738 | 860 | 786 | 200 / 320 | **20** |
| | | 9403 | 184 / 3,076 | 231 / 422 | 578 | 830 | 207 / 302 | 0.3 |
| `peer-saturation` | `a102d81a` | 9401 | | 160 / 277 | 311 | 19,255 | 31 / 42 | 0 |
| | | 9402 | | 179 / 272 | 311 | 19,325 | 31 / 42 | 0 |
| | | 9403 | | 153 / 232 | 278 | 19,039 | 31 / 42 | 0 |
| | `6453619a` | 9401 | | 713 / 778 | 784 | 17,654 | 35 / 44 | 0.2 |
| | | 9402 | | 705 / 779 | 790 | 17,559 | 35 / 45 | 0.1 |
| | | 9403 | | 706 / 773 | 784 | 19,718 | 31 / 40 | 0 |

## Against the first version and the brokers

`4736815` ran its own lab, without that wait; it has no `site-zones.yaml`. It alternated with the harness of `4f1b7421`, which was started once for each system, in the order of the table.
Steal is from `/proc/stat`, over the whole command.

```sh
./kernwick lab run scenarios/$WORKLOAD.yaml --seed $SEED --report report.json                      # 4736815
go run -C bench . --workloads $WORKLOAD --systems $SYSTEM --repeats 1 --seed $SEED --kernwick $PWD/kernwick    # 4f1b7421
```

| `site` | Seed | Closure p50 / p99 | Steady p99 | Broadcast p50 / p99 | Longest healthy delay | Deliveries per CPU-second | CPU of gateways or brokers / all nodes / harness | Steal |
|---|---|---|---|---|---|---|---|---|
| `4736815` | 9401 | 73.5 / 199 | | 173 / 463 | 1,734 | 979 | - / 568 | 0.3 |
| | 9402 | 74.5 / 174 | | 174 / 873 | 1,740 | 1,023 | - / 551 | 1.9 |
| | 9403 | 68.1 / 292 | | 168 / 1,525 | 3,225 | 1,075 | - / 527 | 0.1 |
| `4f1b7421` | 9401 | 55.1 / 70.3 | | 193 / 389 | 604 | 1,612 | 171 / 345 | 0.1 |
| | 9402 | 54.9 / 85.3 | | 200 / 404 | 606 | 1,662 | 168 / 339 | 0 |
| | 9403 | 54.9 / 69.0 | | 194 / 382 | 596 | 1,665 | 167 / 340 | 0 |
| NATS | 9401 | 45.2 / 164 | 83.3 | 217 / - | | 1,914 | 105 / 291 / 121 | 0 |
| | 9402 | 45.1 / 80.9 | 72.7 | 216 / - | | 1,932 | 105 / 292 / 125 | 0 |
| | 9403 | 45.2 / 640 | 83.8 | 218 / - | | 1,973 | 103 / 287 / 119 | 0 |
| Mosquitto | 9401 | 45.1 / 97.9 | 83.5 | 216 / - | | 2,241 | 32 / 248 / 130 | 0 |
| | 9402 | 44.9 / 87.6 | 79.6 | 215 / - | | 2,288 | 32 / 246 / 128 | 0 |
| | 9403 | 45.1 / 850 | 78.4 | 217 / - | | 2,292 | 33 / 247 / 128 | 0 |

With seed 9403, `4736815` missed its limits for the closure p99 (250) and the longest healthy delay (2,000). The brokers' links lagged by 0.3 ms, and nothing was pending after their drains.

| `peer-saturation` | Seed | p50 / p99 | Deliveries per CPU-second | CPU of gateways or brokers / all nodes / harness | Steal |
|---|---|---|---|---|---|
| `4736815` | 9401 | 376 / 1,549 | 7,363 | - / 191 | 0.2 |
| | 9402 | 402 / 1,618 | 7,638 | - / 184 | 0.1 |
| | 9403 | 424 / 1,578 | 7,224 | - / 195 | 0.2 |
| `4f1b7421` | 9401 | 710 / 772 | 18,686 | 33 / 75 | 0 |
| | 9402 | 708 / 774 | 18,862 | 33 / 75 | 0 |
| | 9403 | 706 / 779 | 18,255 | 34 / 77 | 0.1 |
| Mosquitto, batched | 9401 | 99.8 / 143 | 20,971 | 5.3 / 67 / 33 | 0.1 |
| | 9402 | 100 / 143 | 19,988 | 5.7 / 70 / 36 | 0.3 |
| | 9403 | 99.9 / 142 | 19,894 | 5.6 / 71 / 36 | 0.2 |
| NATS, batched | 9401 | 101 / 147 | 17,700 | 25 / 79 / 31 | 0.1 |
| | 9402 | 99.0 / 145 | 17,824 | 25 / 79 / 31 | 0.1 |
| | 9403 | 98.7 / 142 | 18,087 | 25 / 78 / 30 | 0 |

## The operator's commands

`e2e/time-operations` ran three times at `09309404`, with 5.7, 3.5 and 7.2% steal. All three passed. Cells have HTTP / Go client / command, in ms.

| Operation | One site, run 1 | Run 2 | Run 3 | 60 sites, run 1 | Run 2 | Run 3 |
|---|---|---|---|---|---|---|
| show-connected | 2.9/3.0/15 | 1.5/1.5/11 | 2.6/2.3/13 | 12/13/25 | 14/12/22 | 14/15/25 |
| show-offline | 5.0/4.8/18 | 2.8/2.4/13 | 4.3/3.8/17 | 13/13/23 | 13/12/24 | 15/14/25 |
| park | 2.4/4.5/16 | 1.4/2.2/11 | 2.4/3.4/15 | 2.4/4.5/15 | 2.9/4.4/14 | 3.3/5.7/16 |
| unpark | 2.1/3.8/16 | 1.2/2.3/12 | 2.4/3.0/15 | 2.3/4.0/15 | 2.5/3.9/14 | 3.2/4.7/17 |
| events-all | 75/135/167 | 49/88/118 | 73/118/163 | 66/105/160 | 58/108/135 | 71/123/151 |
| artifact-put-4MiB | 58/59/87 | 63/53/73 | 55/53/78 | 74/67/91 | 64/66/82 | 68/70/90 |
| artifact-assign | 1.9/3.1/15 | 1.8/2.6/12 | 2.9/3.9/15 | 16/39/47 | 9.3/10/19 | 11/13/25 |
| artifact-status | 1.6/1.4/12 | 1.6/1.5/10 | 1.9/1.6/14 | 15/17/65 | 5.8/6.2/38 | 5.9/6.9/37 |
| rollout-start | 2.3/3.0/14 | 2.6/3.4/13 | 2.9/3.4/13 | 24/20/38 | 5.4/6.9/18 | 7.1/10/28 |
| rollout-status | 1.1/1.0/12 | 1.1/1.0/9.6 | 1.6/1.5/14 | 2.7/2.7/17 | 1.8/2.0/11 | 2.2/1.8/12 |
| own-position | 106/104/- | 103/102/- | 120/107/- | 111/104/- | 104/106/- | 105/103/- |
| delegate-site | -/-/26 | -/-/27 | -/-/29 | -/-/406 | -/-/346 | -/-/301 |
| join | 46/51/54 | 49/50/52 | 48/50/55 | 283/360/391 | 289/335/333 | 330/322/333 |
| approve | 4.6/5.3/20 | 2.9/3.5/14 | 4.2/5.3/18 | 49/61/68 | 69/126/134 | 42/70/83 |
| tokens-list | 0.4/0.5/11 | 0.4/0.4/8.1 | 0.6/0.6/11 | 0.6/0.6/21 | 2.3/1.4/40 | 3.4/1.1/17 |
| delegate-all | -/-/30 | -/-/25 | -/-/28 | -/-/7158 | -/-/10217 | -/-/8945 |
| rotate | -/-/45 | -/-/31 | -/-/31 | -/-/6955 | -/-/7136 | -/-/12890 |
| authority-status | 1.6/2.6/15 | 1.4/2.0/11 | 2.0/3.3/15 | 21/72/115 | 19/76/97 | 24/85/118 |
| retire | -/-/46 | -/-/30 | -/-/42 | -/-/10528 | -/-/6930 | -/-/7845 |
| backup | -/-/2743 | -/-/1905 | -/-/2436 | -/-/3592 | -/-/2942 | -/-/2476 |
| restore | -/-/10573 | -/-/10799 | -/-/10262 | -/-/10725 | -/-/10616 | -/-/10686 |

## What the runs show

- **`peer-saturation.yaml` has regressed.** Its median was 153 to 179 ms in 0.3.0, 340 ms with [shared wake-ups](../decisions/shared-wake-ups.md), and is 705 to 713 ms in all six runs here.
  The cause is the deliberate [hold of at least 420 ms](../decisions/offer-batches.md) from 100 broadcasts a second (`7a6ca8a7`), with which two saturated sites pass.
  5 simulated seconds of the scenario (`--tick 1ms`) give a p50 / p99 of 654 / 726 ms with the hold, and 339 / 415 ms without it. The hold stays.
  The 340 ms, and 22,805 to 24,901 deliveries per CPU-second, were measured on a branch without the hold and without later work. Which change cost that efficiency was not examined.
- Both series predate `32782d44`, which changes when a link counts as a slow path.
- With 60 sites, `authority delegate --all`, `rotate` and `retire` take 7 to 13 s, against less than 50 ms with one site.
- The closure p99 of `site.yaml` is below that of 0.3.0 in each alternating pair, but one run of the second series, with 85 ms, lies within 0.3.0's range. The median is unchanged.
- The median clearance of `site-zones.yaml` is a seventh to an eighth of 0.3.0's without steal. The devices need about 30% more CPU time there.

## Figures that these runs replaced

The manual had these until the release. Cells list three runs that alternated with 0.3.0. The later code is `36994cdf` for `site.yaml`, `5043e118` for `zones-no-faults.yaml`, and `461b6dc5` for `site-zones.yaml`.

| Workload | 0.3.0 | Later code | Target |
|---|---|---|---|
| `site.yaml`, closure p50, ms | 57, 56, 56 | 54, 55, 54 | 47; the limit is 43 |
| Closure p99 | 92, 84, 100 | 69, 72, 71 | 65 |
| Gateway CPU, s | 181, 172, 178 | 163, 171, 163 | 90 |
| Device CPU, s | 165, 153, 158 | 168, 176, 166 | |
| Steal, % | Below 1 | Below 1 | |
| 15 s of `zones-no-faults.yaml`, clearance p50, ms | 163, 164, 210 | 156, 82, 77 | 85 |
| Clearance p99 | 342, 341, 2,014 | 755, 189, 208 | 170 |
| Device CPU, s | 71, 70, 70 | 110, 99, 97 | |
| Steal, % | 3, 1, 10 | 27, 0, 0 | |
| 25 s of `site-zones.yaml`, clearance p50, ms | 1,313, 1,243, 1,261 | 531, 630, 315 | |
| Clearance p99 | 3,091, 3,086, 3,085 | 3,077, 3,077, 3,077 | |

| Workload | Measured | Commit | Target |
|---|---|---|---|
| `site.yaml` on NATS / Mosquitto, two runs each | Closure p50 45 / 45 ms; p99 91 and 147 / 85 and 120 ms; broker CPU 106 to 111 / 33 to 34 s | | |
| 10 s of `zones-lookahead.yaml`, clearance p50 / p99, three runs | 154 / 902, 67 / 123 and 72 / 172 ms, with 31, 0 and 5% steal | `5043e118` | 50 / 80 |
| 20 s of `site-zones.yaml`, the same | 219 to 318 / 3,074 ms | `09623a01` | |
| 20 s of `zones-lookahead-faults.yaml`, the same | 83 to 93 / 3,070 ms | `5c4932f8` | p50 100 |
