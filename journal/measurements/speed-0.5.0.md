# Timings of 0.5.0

These runs are the source of [docs/performance.md](../../docs/performance.md). Every timed run is listed, and none was repeated. Each of the two series had a fresh 32-core AMD EPYC virtual machine that ran nothing else.
After one short untimed run, release 0.4.0 (`1fa760ee`) alternated with the newer commit, the older one first, on new seeds.

**Closures in an overload and frequent broadcasts are faster. The clearance with `lookahead` is slower, and most targets are missed.**

- No run left a delivery pending or a publish unaccepted.
- The lab's emulator changed in `6ee8b23b`: a robot's datagram wakes a gateway once instead of twice. So the CPU figures of the two sides are not exactly comparable.
- Later fixes to admission, failover, slow sites and the patch budget (`ead902c2` to `59eff7a3`, and what follows) are not timed.

Times are in ms, CPU time in seconds, and steal in percent.

## The targets

Figures without a link to another entry's measurement are from the runs below.

| Target | Measured | | What stands in the way |
|---|---|---|---|
| Closure p99 of 500 ms at twice the capacity | 293 to 366 with the gateways confined, 456 to 468 with all nodes | **Met** | Single seconds reach 556. [Earlier commits](../decisions/admission-by-queueing-delay.md#results) had 451 to 1,747. |
| Nothing accepted is lost then | Nothing pending or expired in six runs | **Met** | |
| 80% of the peak throughput then | [Simulated](../decisions/admission-by-queueing-delay.md#results): 63 and 54 broadcasts a second, against 59 and 49 at the capacity | Met in the simulator | The peak was not measured on real processes |
| Unchanged `normal` throughput with 30% of the robots off | [Simulated](../decisions/admission-by-queueing-delay.md#results): 148 of 150 a second, before the rule's last changes | Met in the simulator | Not run on real processes |
| Normal 5 s after a stall of 10 s | [4 to 5 s](../decisions/overload-backoff.md#real-processes) for closures with the gateways confined; 7 to over 13 s with all nodes | **Missed** | The site has 30% to spare for 10 s of work, and its leader gets one process's share |
| A healthy robot stays timely when two gateways pause | [1.3 to 2.0 s](../decisions/overload-backoff.md#real-processes); before, up to 5.8 | **Met**, without margin | |
| `peer-saturation.yaml`: p50 / p99 of 100 / 150 ms | 137 to 161 / 208 to 536; on tmpfs 133 / 166 | **Missed** | [A period of 40 ms](../decisions/measured-hold.md#where-the-time-goes) needs 15,600 syncs a second, and the one disk carries 10,000 |
| No fewer deliveries per CPU-second there | 16,843 to 17,378, against 18,218 and 18,666 without steal; equal on tmpfs | **Missed** by 7% | Devices sync more often, and take 52 to 54 s instead of 42 to 43 |
| `saturation-two-sites.yaml` passes unchanged | Three of three, at 1,166 to 1,647 | **Met** in these runs | [One of three runs](../decisions/measured-hold.md#result) of `fac88818` failed at 2,141. Its cause is not traced. |
| Patches complete at 85% of the radio's spare rate, with a closure p99 under 150 ms | [Simulated](../decisions/patch-budget.md#result): 86%; p99 of 111 to 126, and 216 in one run with a gateway's restart | Met in the simulator, except for that run | |
| Both `zones-lookahead` scenarios pass | Whole runs have [patches of 22 to 31 s](../decisions/patch-budget.md#real-processes), and miss their clearance | **Missed** | [The radio](../decisions/patch-budget.md#what-stands-in-the-way) allows 17 s at best, and the limit is 15 |
| Fleet: closure p99 of 100 ms for local senders | [165 and 134](fleet-by-site.md#result) | **Missed** | 64 of the slowest 67 closures ended on a machine with over 10% steal. Sites without it have 115 to 120. |
| Fleet: 150 ms for remote senders | [234 and 210](fleet-by-site.md#result) | **Missed** | Two WAN round trips add 85 ms |
| Fleet: 5.7 million deliveries a second without a violation | [3.9 and 5.2 million](fleet-by-site.md#result), with late messages | **Missed** | Machines lose up to 67%, and a sender's leader is 80 to 90% busy |
| Fleet: a site that loses CPU time recovers, and delays no other | [Within 4 s](fleet-by-site.md#result) of the loss's end | Partly | One site had no leader for 13 s. Other sites' broadcasts wait for a slow one. |
| Clearance p50 / p99 of 50 / 80 ms with `lookahead` | 83 to 90 / 214 to 279 | **Missed, and slower than 0.4.0** | [See below](#clearance-with-lookahead) |
| No late relay in a closure's tail | [None](../decisions/gateway-cpu.md#where-a-closures-time-goes) without steal | Traced | On one machine a late relay comes from the host |
| Gateways' CPU time of 90 s on `site.yaml` | 160 to 170 | **Missed** | [System costs](../decisions/gateway-cpu.md#where-the-cpu-time-goes) need at least 37 s, and links, relay, ledger and HTTP add 76 |
| 35,000 deliveries per CPU-second | 16,843 to 17,378 | **Missed** | That allows 28.6 us, and [a device alone](../decisions/measured-hold.md#a-devices-cpu-time) takes 32 to 40 |
| `site.yaml` gets no slower | p50 of 54 to 55 against 55; p99 of 70, 78 and 69 against 69, 71 and 72 | **Met** at the median of the runs | The run with 78 had a sync of 58 ms |

## Whole scenarios

The files are identical in both commits. **All 18 runs passed, without a violation.**

```sh
go build -buildvcs=false ./cmd/kernwick
for name in site peer-saturation saturation-two-sites; do ./kernwick lab run scenarios/$name.yaml --seed $SEED --report $name.json; done
```

The machine waited for its host for 268, 11 and 16 s in the rounds of `1fa760ee`, and for 35, 5 and 15 s in those of `e313a987`. Each figure covers the three scenarios.

| `site.yaml` | Seed | Closure p50 / p99 / longest | Longest healthy delay | Longest patch | CPU of gateways / devices | Longest sync | Steal |
|---|---|---|---|---|---|---|---|
| `1fa760ee` | 50711 | 55 / 69 / 95 | 537 | 8,056 | 165 / 167 | 5 | 0 |
| | 50712 | 55 / 71 / 281 | 556 | 8,294 | 174 / 175 | 6 | 0.1 |
| | 50713 | 55 / 72 / 113 | 695 | 8,147 | 168 / 172 | 19 | 0.1 |
| `e313a987` | 50711 | 55 / 70 / 115 | 575 | 7,890 | 170 / 177 | 13 | 0.4 |
| | 50712 | 54 / 78 / 173 | 620 | 7,765 | 160 / 166 | 58 | 0 |
| | 50713 | 54 / 69 / 117 | 602 | 7,705 | 161 / 169 | 43 | 0 |

The gateways' CPU time is 4% lower at the median, which is within the range of either side.

| Scenario | Commit | Seed | Broadcast p50 / p99 | Longest healthy delay | Deliveries per CPU-second | CPU of gateways / devices | Longest sync | Steal |
|---|---|---|---|---|---|---|---|---|
| `peer-saturation` | `1fa760ee` | 50711 | 717 / 789 | 816 | 16,167 | 38 / 49 | 44 | 5.1 |
| | | 50712 | 706 / 771 | 784 | 18,218 | 34 / 43 | 58 | 0 |
| | | 50713 | 711 / 778 | 786 | 18,666 | 33 / 42 | 39 | 0 |
| | `e313a987` | 50711 | 161 / 474 | 559 | 16,843 | 31 / 53 | 43 | 1.5 |
| | | 50712 | 137 / 208 | 243 | 16,925 | 29 / 54 | 41 | 0.1 |
| | | 50713 | 147 / 536 | 682 | 17,378 | 29 / 52 | 33 | 0.2 |
| `saturation-two-sites` | `1fa760ee` | 50711 | 956 / 1,519 | 1,810 | 11,727 | 187 / 291 | 163 | 21.2 |
| | | 50712 | 892 / 1,160 | 1,249 | 14,707 | 168 / 224 | 120 | 0.1 |
| | | 50713 | 887 / 1,079 | 1,223 | 14,145 | 174 / 230 | 91 | 0.7 |
| | `e313a987` | 50711 | 808 / 1,095 | 1,166 | 14,362 | 167 / 224 | 108 | 0.8 |
| | | 50712 | 808 / 1,392 | 1,647 | 14,784 | 165 / 226 | 174 | 0.3 |
| | | 50713 | 758 / 1,057 | 1,257 | 14,380 | 168 / 230 | 104 | 0.9 |

The delay of 1,647 ms came in both sites in second 27, after the paused devices had returned.
With the kernel's workers, `peer-saturation.yaml` took 122 to 128 s of the machine's CPU time, against 96 and 98 s without steal before.

## Overload, clearance and tmpfs

`bb3403fa` alternated with `1fa760ee`. The machine waited for its host for 3, 31 and 2 s in the rounds of `1fa760ee`, and for 7, 41 and 4 s in those of `bb3403fa`.

### A site that is short of CPU time

`half-cores.yaml` ran with its data on tmpfs, twice side by side, on 20 and on 12 cores. Once its nodes were ready, a script set the affinity of each of their threads, alike for both commits.
One series had its 8 gateways on one core and the devices on the other 19. The other had all 633 nodes on 3 cores. Steal was 0.0% in every run.

| Confined | Commit | Seed | Closure p50 / p99 / longest | Broadcast p50 / p99 | Late messages |
|---|---|---|---|---|---|
| Gateways, 1 core | `1fa760ee` | 50721 | 170 / 533 / 731 | 10,311 / 18,470 | 1,118 |
| | | 50722 | 150 / 556 / 652 | 10,052 / 19,587 | 1,129 |
| | | 50723 | 137 / 292 / 327 | 9,533 / 17,687 | 1,148 |
| | `bb3403fa` | 50721 | 128 / 330 / 407 | 9,596 / 18,268 | 1,069 |
| | | 50722 | 128 / 293 / 365 | 8,482 / 17,013 | 1,089 |
| | | 50723 | 132 / 366 / 425 | 10,838 / 20,137 | 1,157 |
| All nodes, 3 cores | `1fa760ee` | 50721 | 179 / 2,691 / 2,979 | 12,890 / 21,638 | 1,200 |
| | | 50722 | 147 / 628 / 810 | 10,216 / 15,811 | 1,132 |
| | | 50723 | 87 / 492 / 650 | 8,837 / 16,753 | 1,149 |
| | `bb3403fa` | 50721 | 74 / 456 / 543 | 11,794 / 21,299 | 1,127 |
| | | 50722 | 77 / 468 / 523 | 8,480 / 17,809 | 1,135 |
| | | 50723 | 77 / 466 / 557 | 13,014 / 21,009 | 1,185 |

- **Every run of both commits fails its `expect` block.** The late messages are violations of `P5 healthy_delay`, and no other rule was broken. A broadcast's delay includes its wait for admission, which was 14 to 18 s in each run's first listed violation.
- The broadcasts of 8 s took 24 to 30 s, so the load was about three times the capacity. The throughput did not rise.
- The four runs of each seed confirmed the same number of deliveries, so none expired.
- The closure p99 is below 500 ms in six runs of six, against two of six. With the gateways confined, the third pair was better before.

### Clearance with `lookahead`

Each run had 20 s of `zones-lookahead.yaml`. None had a violation, and all failed the limits of the clearance. Only the patch of 14.3 s met its limit.

| Commit | Seed | Clearance p50 / p99 | Broadcast p50 / p99 | Longest patch | CPU of gateways / devices | Steal |
|---|---|---|---|---|---|---|
| `1fa760ee` | 50721 | 67 / 118 | 421 / 678 | 20,635 | 107 / 126 | 0.2 |
| | 50722 | 70 / 128 | 330 / 632 | 21,627 | 109 / 137 | 3.3 |
| | 50723 | 66 / 129 | 418 / 759 | 20,766 | 103 / 122 | 0.1 |
| `bb3403fa` | 50721 | **85 / 224** | 235 / 437 | 14,271 | 90 / 130 | 0.6 |
| | 50722 | **90 / 279** | 237 / 450 | 16,740 | 91 / 139 | 4.6 |
| | 50723 | **83 / 214** | 230 / 493 | 15,699 | 91 / 130 | 0.3 |

**This is a regression in all three pairs:** 17 to 20 ms at the median, and 85 to 151 ms at p99. It was not bisected.
The stricter [clock proof](../decisions/clock-proof-of-a-wait.md), which prevents a wrong clearance, costs 18 / 26 ms in the simulator. That fits the median, but not the tail.
Two untested suspects for the rest are the patch budget, and [gateways that return to one processor sooner](../decisions/gateway-cpu.md#changes).

### Broadcasts without the shared disk

`peer-saturation.yaml` with its data on tmpfs. All six runs passed, with at most 0.1% steal.

| Commit | Broadcast p50 / p99, seeds 50721 to 50723 | Deliveries per CPU-second |
|---|---|---|
| `1fa760ee` | 703 / 771, 705 / 776, 702 / 775 | 20,179; 18,979; 19,605 |
| `bb3403fa` | 131 / 166, 133 / 166, 133 / 165 | 19,859; 19,246; 20,128 |

So the long tail and the lower efficiency of the runs above come with the lab's one disk.

## After the testers' fixes

`1fa760ee` alternated with `b2bff73b` on the seeds 60811 to 60813. The rounds waited 14, 20 and 10 s for the host with the former, and 24, 15 and 7 s with the latter. Steal was at most 1.6%, and nothing stayed pending.

| Figure, ms | `1fa760ee` | `b2bff73b` |
|---|---|---|
| `site.yaml`, closure p99; p50 was 55 or 56 | 75, 72, 68 | 69, 71, 71 |
| `half-cores.yaml`, all nodes on 3 cores, closure p99 | 346, 417, 774 | 443, 490, 370 |

The same rounds ran 20 s of `zones-lookahead.yaml` on three commits in between.

| Commit | Clearance p50, ms | p99, ms |
|---|---|---|
| `1fa760ee` | 69, 71, 68 | 153, 129, 122 |
| `6ee8b23b` | 65, 68, 65 | 121, 132, 103 |
| `3eea4ecc` | 102, 92, 90 | 301, 416, 287 |
| `14c93758` | 104, 96, 92 | 315, 428, 282 |
| `b2bff73b` | 92, 82, 83 | 254, 331, 235 |

So both the median and the tail rose with `9db5b4b3` or `05cd32dc`, the only product changes between the second and third rows, and not with the speed work. The former makes a clock proof wait for a robot's poll.
