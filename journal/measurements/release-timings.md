# Timings of the first release and of its successor

These runs and their chart predate [the timings of 0.4.0](release-0.4.0.md). [docs/performance.md](../../docs/performance.md) has the method. `77f2f04` is the first release.
It alternated with `a017ab3` in one series and with `55b19a1` in another. `1458918` ran alone. Each commit ran its own lab.
Steal is the share of CPU time that the hypervisor withheld. A run passed without a violation unless its row says otherwise.

## site.yaml

| Commit | Seed | Closure p50 / p99 / p99.9, ms | Completion p99, s | Normal p50, ms | Longest bulk / healthy delay, s | Gateway CPU, s | Deliveries per CPU-second | Steal above 1%; failure |
|---|---|---|---|---|---|---|---|---|
| `77f2f04` | 2 | 58.3 / 102.6 / 172 | 17.7 | 348 | 8.44 / 0.80 | 210 | 1,719 | |
| `77f2f04` | 43 | 57.6 / 93.6 / 143 | 17.7 | 343 | 8.35 / 0.80 | 203 | 1,787 | |
| `77f2f04` | 44 | 57.8 / 102.4 / 158 | 17.8 | 344 | 8.38 / 0.90 | 202 | 1,804 | |
| `55b19a1` | 2 | 56.8 / 83.4 / 123 | 17.9 | 239 | 8.41 / 0.67 | 214 | 1,667 | |
| `55b19a1` | 43 | 57.0 / 82.1 / 131 | 18.2 | 233 | 8.23 / 0.63 | 217 | 1,617 | |
| `55b19a1` | 44 | 154 / 839 / 939 | 17.9 | 582 | 14.3 / 2.02 | 233 | 1,233 | 45%; **failed**, 1 violation of P5 |
| `1458918` | 2 | 158 / 1,256 / 1,401 | 17.9 | 501 | 19.6 / 2.78 | 237 | 1,190 | 42%; **failed**, 35 violations of P5 |
| `1458918` | 44 | 55.9 / 78.9 / 132 | 17.8 | 237 | 8.18 / 0.62 | 202 | 1,756 | |

The longest recovery delay rose from 475, 513 and 501 ms to 836, 675, 765, 698 and 632 ms.
None of these runs of `77f2f04` had high steal, so they do not show whether it tolerates steal better.

| Earlier series, seeds 41, 42, 43 | `77f2f04` | `a017ab3` |
|---|---|---|
| Closure p99, ms | 119.7, 114.3, 98.5 | 142.9, 107.7, 94.9 |
| Deliveries per CPU-second | 1,597; 1,715; 1,950 | 1,560; 1,595; 1,684 |
| Longest bulk delay of seed 42, which **failed** (limit 15 s) | 21.2 s | 22.6 s |

## The brokers' workloads

| Metric | `77f2f04` | `55b19a1` | `55b19a1`, 45 to 52% steal | `1458918` |
|---|---|---|---|---|
| `peer-patch.yaml`: closure p50, ms | 160, 161, 152 | 177, 171 | 4,695; **failed**, 251 violations of P5 | 177 |
| Closure p99, ms | 253, 292, 186 | 267, 274 | 9,174 | 317 |
| Patch, s | 7.87, 7.86, 7.84 | 7.49, 7.44 | 16.6 | 7.56 |
| Gateway CPU, s | 91, 84, 89 | 84, 86 | 80 | 83 |
| `peer-saturation.yaml`: normal p50, ms | 125, 126, 153 | 272, 273 | 589 | 272 |
| Normal p99, ms | 303, 310, 398 | 292, 294 | 1,114 | 292 |
| Gateway CPU, s | 46, 45, 45 | 50, 52 | 64 | 49 |
| Deliveries per CPU-second | 14,816; 14,816; 14,874 | 14,592; 13,972 | 9,900 | 14,863 |

The median of `peer-saturation.yaml` doubled, with no gain in CPU time.

## Zones

| Scenario | Commit, seeds | Clearance p99, ms | First closures' p99, ms |
|---|---|---|---|
| `zones-no-faults.yaml` | `a017ab3`; 41, 42, 43 | 78.0, 86.1, 72.9 | 88.1, 91.2, 77.9 |
| `zones-no-faults.yaml`, 14.5% steal | `1458918`; 2 | 131.6 | 142.2 |
| `site-zones.yaml` | `a017ab3`; 41 | 3,070 | |
| `site-zones.yaml`, 39% steal | `1458918`; 2 | 3,123 | 3,216 |
| `zones-no-guarantee.yaml` | `1458918`; 2 | 17,642 | 17,949 |

## Other scenarios at 1458918

| Scenario | Closure p50 / p99 / longest, ms | Longest healthy delay, ms | Longest bulk delay, s |
|---|---|---|---|
| `leader-loss.yaml` | 56 / 495 / 819 | 1,304 | 9.56 |
| `closure-burst.yaml` | 74 / 97 / 134 | 473 | |
| `cut-off-site.yaml` | 130 / 136 / 139 | 139 | |
| `return-in-overload.yaml` | 74 / 108 / 113 | 946 | 83.3 |
| `closure-behind-patch.yaml`: **failed** both latency limits, without steal | 49 / 4,813 / 4,913 | 4,913 | 5.10 |

## Runs before the first release

Unless a section says otherwise, these figures are from `dc7f47a`, on the same kind of machine.

### Targets

| Workload | Target | Measured | Result | Limit |
|---|---|---|---|---|
| `site.yaml`, closure p99 | 90 ms (modelled floor: 45 ms) | 93.8 ms at `ae59a36` (93.8, 91.7, 95.9) | Missed | Simulated, it is about 80 ms. The shared disk and processors add the rest. |
| `site.yaml`, closure p99.9 | 200 ms | 153 ms, worst of those three | Met | |
| `kestrel.yaml`, closure p99, local / remote | 100 / 190 ms | 1.8 / 1.8 s at `048c96b` | Missed | The [busiest site's machine](#the-fleet) |
| `peer-patch.yaml`, closure p99 | Half of NATS's: 127 ms | 352 ms; 229 ms on a quiet host | Missed | One sync on each of 625 devices takes the shared disk 29 to 44 ms, and a closure comes every 50 ms. |
| `peer-patch.yaml`, patch | NATS's 8.5 s | 7.9 s | Met | |
| `peer-saturation.yaml`, deliveries per CPU-second | Twice Mosquitto's: 41,928 | 15,883 | Missed | Each burst wakes a device twice, with cold caches. At 150 publishes/s the gateways need 2 cores, even with only 125 devices. |
| `peer-saturation.yaml`, broadcast p99 | Mosquitto's 141 ms | 375 ms | Missed | About half is the backlog of the one sender, which has one publish in flight. |
| `idle-patch.yaml`: 4 MiB to one zone | 4.2 s (link: 3.6 s) | 4.25 to 4.29 s, one run | Missed | 0.2 s until acceptance, then the robot's 64 KiB window |
| `slow-radio.yaml` | Its `expect` block | Closure p99 324 ms, one run | Met | |
| `leader-loss.yaml` | 1 s added for closures | Longest closure 948 ms, median 57 ms; one run | Met | |
| `relay-loss.yaml` | 1 s added for closures | Longest closure 1,017, 946 and 962 ms at `31ff6e9`, median 58 ms | Met | |
| `faults.yaml`, seeds 1, 2, 3 | Its `expect` block | Longest delay 1.51, 1.39, 1.38 s at `ae59a36` | Met | |
| `flat.yaml` | Amplification 1.2, delay 2.5 s | 1.002; 1.80, 1.81 and 1.52 s at `ae59a36` | Met | It saturates 8 cores, and fails there. |
| 5% of devices degraded | Closure p99 within 10% of `no-faults.yaml` | 95.8 against 102.0 ms (one run) | Met | |
| `robot-return.yaml` | Closures confirmed 1 s after a return | 744 ms, one run | Met | The runs of `site.yaml` gave 460 to 908 ms, and the soak 1,156 ms. |
| `bulk-overload.yaml` | No closure above 2 s | 210 ms, one run | Met | |
| `mass-return.yaml`, simulated | No closure above 2 s | 151 ms | Met | The 1,900 returning devices need 2 s for their own closures, because the radio is full. |
| `long-pause.yaml`, at `620d8f7` on 8 cores | Same relay memory after 1 and 10 minutes | 259 and 263 MiB, one run | Met | |
| `soak.yaml`, 30 minutes | Flat within 20%; delay 2.5 s | Memory and disk are flat. One run passed; the run at `048c96b` had a delay of 3.15 s, and 2.7 times the latency around failovers. | Missed | A returning robot's backlog; the host's steal ([journal](soak.md#on-real-processes)) |
| Start of 633 nodes | 10 s | 3.8 to 4.0 s | Met | |

### One site at peak load

`site.yaml`: 633 nodes, 150 messages/s and a 4 MiB zone patch every 10 s, for 60 s. Robots' links lose 1% of datagrams, and 5%
of devices are paused or throttled. The two commits ran alternately; cells list every run. No run had a violation.

| Metric | `baseline` | `31ff6e9` |
|---|---|---|
| Closure p50, ms | 87.2, 70.3, 73.1 | 57.4, 57.1, 59.6 |
| Closure p99, ms | 300.1, 161.4, 216.8 | 97.3, 93.9, 95.8 |
| Closure p99.9, ms | 375, 296, 357 | 157, 125, 133 |
| Completion p99, which waits for paused robots, s | 17.7, 17.7, 17.6 | 17.8, 17.8, 17.9 |
| Broadcast p50, ms | 188, 174, 178 | 346, 346, 348 |
| Broadcast p99, ms | 735, 703, 688 | 507, 551, 506 |
| Longest non-bulk delay at a healthy device, ms | 1,895, 1,865, 1,822 | 720, 1,159, 717 |
| Longest bulk delay, s | 7.46, 7.11, 7.18 | 8.34, 8.34, 8.33 |
| Deliveries per CPU-second | 978, 1,060, 1,028 | 1,844, 1,853, 1,656 |

Normal messages travel in bursts, and bulk data slows beside closures, so broadcast p50 and the bulk delay are worse than the baseline's.
Other tenants of the host disturbed the first baseline run.

Each commit ran its own lab, so **part of the gain is the lab's**. The newer lab's application commits every 3 to 6 s instead of
every second and batches its writes. That lab also pins and prioritizes gateways, raises its client's priority and emulates links more cheaply.

`leader-loss.yaml` adds failures of the ledger's leader to that load. The plot is one run of `31ff6e9`, on a machine that also ran other jobs.

![Latency in each second of leader-loss.yaml](../../docs/images/leader-loss.svg)

### The fleet

These runs had 38,000 processes on 60 virtual machines with 8 cores each, one site per machine, and [`lab merge`](../../docs/internals/lab.md#runs-on-several-machines) checked every delivery.
The same short workload took 10 to 28 CPU seconds on those machines, so the fastest got the largest sites. Their network adds about 3 ms to each round trip between sites.

| `kestrel.yaml` | `048c96b`, one run | Limit |
|---|---|---|
| Violations, of 32.2 million deliveries | 0 | 0 |
| Closure p50 / p99 | 120 ms / **1.8 s** | p99 250 ms |
| Longest healthy delay / bulk delay | **4.9 / 45 s** | 2.5 / 30 s |
| Site `s00`: closure p99; its machine's mean load | 2.0 s; 83% | |
| The 59 other sites: closure p99, median and largest | 170 and 479 ms | |
| The 59 other sites: longest healthy delay, without fleet-wide messages | 1.7 s | |
| Robot amplification / WAN amplification | 1.04 / 1.00 | 1.25 |
| Largest private memory: robot / gateway, MiB | 8.8 / 306 | 12 / 512 |

Site `s00` has 1,500 nodes and 58% of the closures. In its busy seconds it needs more than its 8 cores and falls behind. In the simulator, which has no
CPU limit, 14 s of that site has a closure p99 of 69 ms. The leader that is killed at 60 s belongs to a small site, so the peaks above 2 s are all those of `s00`.
The figure depends on that machine. A saturated site may also not recover from a change of its leader: in one run that ledger [stopped for 68 s](../decisions/throttled-leader.md#a-leader-without-cpu-time-looked-congested).

![Latency in each second of kestrel.yaml at 048c96b](../../docs/images/kestrel.svg)

`kestrel-saturation.yaml` passes at a sixth of its rate. Each column is one run, with only `rate` changed.

| Broadcasts/s | 25 | 50 | 150 |
|---|---|---|---|
| Confirmed deliveries/s, with the drain | 0.93 million | 1.84 million | 3.18 million; 634 of 9,025 publishes were not accepted in time |
| Violations | 0 | 0 | **647,858**, all of P5 |
| Longest healthy delay (limit 2 s) | 1.2 s | **3.3 s**, as paused devices return | **Never confirmed** |
| Machines' mean load: median, highest | 17%, 44% | 28%, 70% | 53%, 88% |
| Amplification: all, robots, WAN (limits 1.05, 1.05, 1.1) | 1.001, 1.000, 1.000 | 1.003, 1.002, 1.000 | 1.000, 1.000, 1.000 |
| Receipt frames/s at the busiest node (limit 5,000) | 2,750 | 2,907 | 3,203 |
| Deliveries per CPU-second | 7,439 | 10,270 | 12,479 |

At 150/s the same site cost 189 to 714 CPU seconds on different machines. The slowest saturated, and it hosted a sender. One site with lossless links sustains 150/s on a quarter of the 32-core machine.
Simulated at the full 5.7 million deliveries/s, an earlier commit had no violation and 3,797 receipt frames/s.

#### Cost by size

`scenarios/scale/kestrel-1.yaml` and `kestrel-6.yaml` have the same mean load per node as `kestrel.yaml`, and ran on the same kind of machine.

| Real sites | Closure p99 | CPU per delivery |
|---|---|---|
| 1, on each of four machines (139 closures) | 77, 79, 118, 126 ms | 388, 415, 406, 534 µs |
| 6 | 241 ms | 397 µs |
| 60, at `048c96b` | 1.8 s | 439 µs |

The next two tables are **simulated**, at earlier commits, with one run each and `--tick 1ms`.

| `scenarios/scale/sites-N.yaml`, per delivery | 1 site | 6 | 60 | 158 (100,014 nodes) |
|---|---|---|---|---|
| Datagrams | 2.17 | 2.21 | 2.22 | 2.02 |
| Bytes | 1,287 | 1,261 | 1,252 | 1,245 |
| Simulator CPU, µs | 137 | 145 | 153 | 149 |

| 38,000 nodes for 4 s | `gateway-relays.yaml` (the default) | `scanner-relays.yaml` (15,200 relays) |
|---|---|---|
| Amplification | 1.026 | 1.018 |
| Closure p50, p99 | 62, 226 ms | 94, 499 ms |

### NATS JetStream and Mosquitto

625 devices on lossless links, with NATS 2.15.3 and Mosquitto 2.0.11, in three interleaved passes. Other tenants of the host disturbed the first and the third.
[bench/README.md](../../bench/README.md) has the method. The peers do less work: they have no encryption and no replication,
and the harness supplies their receipts, pacing and batching.

```sh
go run -C bench . --workloads peer-patch --systems kernwick,nats,mosquitto
go run -C bench . --workloads peer-saturation --systems kernwick,mosquitto-batched,nats-batched
go run -C bench . plot comparison results/results.json > comparison.svg    # plots the last invocation
```

![Kernwick beside NATS and Mosquitto, before 0.4.0](../../docs/images/comparison.svg)

`peer-patch.yaml`: 20 closures/s to all devices, while all 375 robots receive 4 MiB patches. The peers pace a patch at 4 Mbit/s.

| System | Closure p50, ms | Closure p99, ms | Patch, s | CPU seconds |
|---|---|---|---|---|
| Kernwick | 183, 158, 176 | 559, 229, 352 | 8.3, 7.8, 7.9 | 228, 225, 225 |
| NATS | 177, 151, 154 | 293, 254, 236 | 8.6, 8.5, 8.5 | 184, 162, 163 |
| Mosquitto | 142, 138, 150 | 535, 249, 357 | 8.5, 8.5, 8.5 | 143, 135, 140 |

`peer-saturation.yaml`: 150 broadcasts/s to all devices, or 93,750 deliveries/s. The peers' publisher packs 12 broadcasts into one message.

| System | Broadcast p50, ms | Broadcast p99, ms | Deliveries per CPU-second | Per CPU-second of the machine |
|---|---|---|---|---|
| Kernwick | 124, 125, 151 | 291, 384, 375 | 15,890; 15,883; 14,530 | 11,707; 11,664; 10,740 |
| Mosquitto, batched | 100, 99, 99 | 142, 141, 141 | 21,099; 20,964; 20,803 | 13,518; 12,877; 13,272 |
| NATS, batched | 99, 100, 109 | 143, 143, 157 | 18,648; 17,823; 16,197 | 11,853; 11,360; 8,980 |

## Zones beside closures, without steal

The product of `1458918`, on another machine with 32 cores, alternately. No run had a violation.

| Seed | `zones-no-faults.yaml`: clearance p50 / p99 / first closures' p99, ms | `site.yaml`: closure p50 / p99 / p99.9, ms |
|---|---|---|
| 2 | 43.4 / 66.4 / 69.0 | 55.0 / 83.6 / 122.7 |
| 51 | 43.1 / 67.9 / 71.9 | 54.2 / 90.6 / 127.9 |

## c8a6ebd against the first release

The commits alternated on a virtual machine with 32 AMD EPYC cores, with seeds 81 to 83. Each ran its own lab. The call of `assignProcessors`
was removed from the lab of `77f2f04`, so that neither pins gateways. **Only seed 81 had little steal**, so the comparison rests on one pair of runs.
Steal differs between the other runs, and is a mean over the traffic and the drain. The checker of `77f2f04` lacks the rule `healthy_delay`,
so the counts of violations are not comparable. Every violation in the tables was of P5.

| `site.yaml` | Seed | Steal, % | Closure p50 / p99 / p99.9, ms | Normal p50 / p99, ms | Longest bulk / healthy / recovery delay, s | Gateway / device CPU, s | Deliveries per CPU-second | Violations | Result |
|---|---|---|---|---|---|---|---|---|---|
| `77f2f04` | 81 | 0.0 | 59.4 / 106.9 / 144 | 347 / 536 | 8.39 / 0.73 / 0.73 | 223 / 121 | 1,629 | 0 | Passed |
| `c8a6ebd` | 81 | 0.1 | 55.2 / 81.4 / 103 | 197 / 424 | 8.34 / 0.68 / 0.73 | 152 / 145 | 1,885 | 0 | Passed |
| `77f2f04` | 82 | 0.1 | 58.1 / 91.0 / 125 | 340 / 523 | 8.37 / 0.79 / 0.76 | 208 / 107 | 1,792 | 0 | Passed |
| `c8a6ebd` | 82 | 42.8 | 149 / 413 / 526 | 406 / 780 | 14.0 / 1.13 / 1.12 | 195 / 218 | 1,365 | 1 | **Failed** |
| `77f2f04` | 83 | 32.4 | 343 / 3,217 / 3,587 | 427 / 1,200 | 11.8 / 3.60 / 0.84 | 277 / 203 | 1,190 | 0 | **Failed** |
| `c8a6ebd` | 83 | 39.4 | 177 / 805 / 934 | 479 / 1,452 | 22.0 / 1.81 / 1.12 | 205 / 229 | 1,320 | 3 | **Failed** |

| `peer-saturation.yaml` | Seed | Steal, % | Normal p50 / p99, ms | Gateway / device CPU, s | Deliveries per CPU-second | Violations | Result |
|---|---|---|---|---|---|---|---|
| `77f2f04` | 81 | 0.0 | 122 / 233 | 44 / 45 | 15,840 | 0 | Passed |
| `c8a6ebd` | 81 | 1.9 | 217 / 413 | 37 / 46 | 16,947 | 0 | Passed |
| `77f2f04` | 82 | 28.1 | 4,919 / 9,307 | 81 / 81 | 8,675 | 0 | Passed |
| `c8a6ebd` | 82 | 19.4 | 29,184 / never confirmed | 76 / 98 | 6,435 | 165,982 | **Failed** |
| `77f2f04` | 83 | 29.8 | 7,114 / 12,549 | 95 / 95 | 7,386 | 0 | Passed |
| `c8a6ebd` | 83 | 26.2 | 335 / 1,381 | 55 / 70 | 11,202 | 0 | Passed |

In the failed run, 164,375 deliveries were never confirmed, and 4,375 were pending after the drain. Its logs were not kept. A shortage of CPU time is the probable cause,
because both commits fail that seed on 4 cores of a shared machine (`taskset -c 28-31`, one run each):

| 4 cores | Steal, % | Normal p50, s | Unaccepted publishes, of 2,250 | Pending after the drain | Violations |
|---|---|---|---|---|---|
| `77f2f04`, beside other jobs | 0.4 | 15.9 | 310 | 17,008 | 17,633 `never_confirmed`; 1 node crash |
| `c8a6ebd` | 0.2 | 23.1 | 386 | 0 | 160,000 `never_confirmed`; 1,860 `healthy_delay` |

There `c8a6ebd` accepted about 37 publishes a second, and delivered each to all 625 devices. Its 160,000 are the 256 publishes that were
unanswered at the end of the drain, times those devices.

| `peer-patch.yaml` | Seed | Steal, % | Closure p50 / p99 / p99.9, ms | Patch, s | Gateway / device CPU, s | Deliveries per CPU-second | Violations | Result |
|---|---|---|---|---|---|---|---|---|
| `77f2f04` | 81 | 0.4 | 160 / 234 / 268 | 7.83 | 87 / 148 | 800 | 0 | Passed |
| `c8a6ebd` | 81 | 5.0 | 128 / 282 / 329 | 6.69 | 52 / 141 | 979 | 0 | Passed |
| `77f2f04` | 82 | 46.2 | 577 / 8,573 / 8,752 | 10.6 | 86 / 166 | 748 | 0 | **Failed** |
| `c8a6ebd` | 82 | 46.1 | 911 / 1,625 / 1,748 | 13.8 | 60 / 155 | 875 | 1 | **Failed** |
| `77f2f04` | 83 | 27.8 | 246 / 712 / 727 | 8.78 | 81 / 147 | 823 | 0 | **Failed** |
| `c8a6ebd` | 83 | 43.0 | 652 / 1,410 / 1,558 | 12.8 | 62 / 154 | 874 | 1 | **Failed** |

With seed 81, `site.yaml` meets the targets for closure p99.9 (110 ms) and normal p50 (200 ms). It misses those for closure p50 and p99 (47 and 65 ms) and for
gateway CPU, which is 0.68 of the release's instead of 0.25. Its devices use 20% more CPU. The latency of `peer-saturation.yaml` and the closure p99 of
`peer-patch.yaml` are worse than the release's, with more steal.

### Other scenarios on real processes

| Scenario | Commit, cores | Seed | Steal, % | Closure p50 / p99 / longest, ms | Longest bulk delay, s | Result |
|---|---|---|---|---|---|---|
| `leader-loss.yaml` | `c8a6ebd`, 32 | 82 | 36.6 | 138 / 788 / 1,195 | 15.0 | **Failed**, 1 violation. The added delay is 1,057 ms (target 600). |
| `closure-burst.yaml` | `c8a6ebd`, 32 | 83 | 10.0 | 94 / 119 / 130 | | Passed |
| | `c560e8b`, 8 | 84 | 0.4 | 87 / 113 / 124 | | Passed |
| | `c560e8b`, 8 | 86 | 8.1 | 80 / 127 / 150 | | **Failed** the p99 limit of 120 ms |
| `closure-behind-patch.yaml` | `c8a6ebd`, 32 | 83 | 2.6 | 53 / 4,193 / 4,706 | 4.78 | **Failed** the bulk limit of 4.5 s |
| | `c560e8b`, 8 | 84 | 0.1 | 50 / 4,571 / 4,691 | 4.89 | **Failed** that and the p99 limit of 4.4 s |
| | `c560e8b`, 8 | 86 | 12.6 | 53 / 4,461 / 4,630 | 4.95 | **Failed** both limits |
| `cut-off-site.yaml` | `c560e8b`, 8 | 84 | 0.2 | 132 / 143 / 204 | | Passed |

One run of `return-in-overload.yaml` and a second of `cut-off-site.yaml` were interrupted for lack of time, and have no result.

### Simulated isolation scenarios

| Scenario | Commit | Seeds | Passed | Closure p99, ms | Longest healthy delay, ms | Longest bulk delay, s |
|---|---|---|---|---|---|---|
| `cut-off-site.yaml` | `4ca353f` | 8101 to 8120 | 20 of 20 | 130 to 303 | 136 to 701 | |
| | `c560e8b` | 8121 to 8140 | 20 of 20 | 130 to 302 | 136 to 646 | |
| `return-in-overload.yaml` | `4ca353f` | 8101 to 8120 | 20 of 20 | 92 to 108 | 432 to 1,270 | 83 to 84 |
| | `c560e8b` | 8121 to 8140 | 20 of 20 | 92 to 103 | 462 to 874 | 83 to 84 |

### One ordered sender

A `client.Publisher` sent 50,000 random payloads of 1 KiB to one device, through a new cluster of three gateway processes with 1 ms syncs.
All shared 8 cores. A TCP proxy in the client's process added the round trip. No sequence was misordered. Steal was at most 0.6% unless stated.
The figures are publishes a second. The target of 10,000 is missed: 3 of the 12 local runs reached it, and none over 40 ms.

| Path | In flight | `4ca353f` | `c560e8b` |
|---|---|---|---|
| Local | 256 | 10,003; 9,669; 10,529 | 10,368; 7,198; 8,649 |
| Local | 1,000 | 6,422 (1.4% steal); 9,589; 8,878 | 9,281; 7,991; 8,844 |
| 40 ms round trip | 256 | 4,787; 5,182; 5,111 | 5,114; 5,004; 5,136 |
| 40 ms round trip | 1,000 | 7,293; 8,831; 9,299 | 9,117; 7,494; 9,455 |
| `BenchmarkPublisher`: one process, steal not recorded | 1,000 | 8,760; 8,867; 8,193 | 7,836; 7,783; 7,188 |

### A repeat without steal

The same comparison with seeds 91, 92 and 93, at `d8cf3dc`, whose code is that of `c8a6ebd`. No run had steal or a violation, and each met its `expect` block.

| | `77f2f04` | `d8cf3dc` |
|---|---|---|
| `site.yaml`, closure p50, ms | 60.3, 59.2, 59.7 | 55.2, 55.5, 55.3 |
| p99 | 110, 104, 103 | 85, 81, 87 |
| p99.9 | 152, 151, 144 | 108, 102, 116 |
| Normal p50 | 348, 347, 352 | 195, 197, 198 |
| Gateways' CPU, s | 231, 219, 227 | 149, 154, 155 |
| Devices' CPU, s | 125, 115, 117 | **146, 152, 148** |
| `peer-saturation.yaml`, deliveries per CPU-second | 15,282; 14,260; 14,912 | 19,421; 17,979; 19,187 |
| p50, ms | 130, 139, 125 | **163, 158, 157** |
| p99, ms | 294, 367, 273 | 271, 247, 244 |

On 5 cores, beside other such runs, `peer-saturation.yaml` confirmed everything with a p99 of 17 s at `c4f6e53`, 24 s at `c8a6ebd`, and 25 s at that without `0ac44f0` (one run each).
Discarding overdue datagrams is thus not the cause of the lag, but the later code may be worse when CPU is short.

## 6b16851d against the second release

The commits alternated on a virtual machine with 32 AMD EPYC cores, with seed 2 and no warm-up run. Each ran its own lab. No run had a violation, and each met its `expect` block.

| | `0865a17` | `6b16851d` |
|---|---|---|
| `site.yaml`, closure p50, ms | 56.0, 55.0, 55.1 | 55.0, 57.1, 54.9 |
| p99, ms | 95.6, 81.3, 82.1 | 79.5, 90.9, 86.4 |
| Deliveries per CPU-second | 1,814; 1,950; 1,957 | 1,832; 1,624; 1,866 |
| Gateways' CPU, s | 159, 149, 149 | 167, 187, 163 |
| `site-zones.yaml`, clearance p50, ms | 68.3, 66.0, 65.6 | 1,367; 1,331; 1,350 |
| p99, ms | 3,072; 3,071; 3,073 | 3,089; 3,089; 3,087 |
| Gateways' CPU, s | 204, 194, 205 | 233, 239, 226 |

## 8248d052 against the second release

The method and the kind of machine were the same. No run had a violation, and each met its `expect` block.

| | `0865a17` | `8248d052` |
|---|---|---|
| `site.yaml`, closure p50, ms | 57.3, 55.3, 55.4 | 56.5, 56.3, 55.0 |
| p99, ms | 101.6, 82.4, 86.3 | 112.7, 84.0, 83.0 |
| Deliveries per CPU-second | 1,677; 1,912; 1,933 | 1,743; 1,734; 1,851 |
| Gateways' CPU, s | 172, 152, 151 | 173, 174, 164 |
| Steal, % | 0.1, 0, 0.1 | 1.0, 0.1, 0 |
| `site-zones.yaml`, clearance p50, ms | 71.1, 68.5, 67.1 | 1,330; 1,340; 1,320 |
| p99, ms | 3,073; 3,072; 3,072 | 3,088; 3,087; 3,088 |
| Deliveries per CPU-second | 826, 891, 905 | 848, 847, 851 |
| Gateways' CPU, s | 213, 199, 197 | 223, 224, 221 |
| Steal, % | 0.7, 0.1, 0.1 | 0.1, 0.2, 1.1 |

## Histories, tickets, locks and stated cursors against the third release

Alternating runs on an otherwise idle machine with 32 cores, each with the scenario's own seed. All 18 passed without a violation. Cells list each run.

| Workload | Commit | `a102d81a` | That commit |
|---|---|---|---|
| `site.yaml`, closure p99, ms | `c02c1f5e` | 95.5, 81.3, 82.5 | 85.2, 91.4, 84.0 |
| `site.yaml`, closure p99, ms | `7db17a5c` | 104.2, 84.8, 82.6 | 89.9, 86.5, 87.8 |
| `site.yaml`, gateway CPU, s | `7db17a5c` | 211, 180, 164 | 210, 192, 191 |
| `site-zones.yaml`, clearance p99, ms | `4c849f78` | 3,093, 3,090, 3,087 | 3,097, 3,084, 3,083 |
| `site-zones.yaml`, gateway CPU, s | `4c849f78` | 233, 227, 220 | 243, 230, 228 |

Both medians of closure p99 are 3 ms higher, and inside the earlier release's range. Gateway CPU is higher in five of these six pairs, so a cost of a few percent is likely.
The mechanisms were not timed one by one.
