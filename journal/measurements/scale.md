# Runs on many machines, and the simulator at 100,000 nodes

All times are from a 32-core virtual machine that other jobs overloaded (load average 25 to 300). They are upper bounds.

## Checking 340 million deliveries from a few megabytes

A sender's machine sees the receipts, and a device's machine has the application log. Only small files can be collected.

| Option | Outcome |
|---|---|
| Collect the raw event streams and logs | Rejected: an estimated 300 MB of bitmaps and 58 GB of logs for `kestrel-saturation.yaml`. |
| Judge on the sender's machine, with the planned fault times | Rejected: a machine that resumes its nodes late would cause false misses. |
| Exchange the real timelines through the fleet, then judge locally | Rejected: a failing product would leave no report. |
| Condense on each machine, and run the unchanged checker in the merge | Chosen. |

- **Logs** become a table of distinct lines and, for each node, runs of table entries. A digest that equals a planned
  payload's becomes that payload's index. The merge replays every line, so nothing is sampled.
- **Event streams** are checked locally for what needs no timeline: illegal transitions, changing sets, early outcomes. Then
  peers that the same planned faults may touch share the time of the last of them. Refusals, receipts within 1 s of a fault's
  start, and nodes whose disk is audited keep exact times. Messages with a clear answer stay raw.
- Every planted defect in `checker_test.go` must also be found after condensing. On random simulated runs, every latency is
  the same before and after.

| Synthetic records of the real plan, 60 machines | All records | Largest seen | Merge | Merge's memory |
|---|---|---|---|---|
| `kestrel.yaml` without moves and the kill, 32 million deliveries | 5.8 MB | 1.6 MB | 15 s | 0.6 GiB |
| `kestrel-saturation.yaml`, 343 million | 8.6 MB | 1.0 MB | 192 s | 0.8 GiB |

Killed nodes cost more: `faults.yaml` on 4 loopback machines wrote 4 MB for 0.8 million deliveries. Decoding an event stream
costs 0.9 µs per delivery if a site's receipts are scattered over 8 events, so at most about one core for 950,000 deliveries/s.

**Barriers** are one-byte messages, which every machine lists through the API. Labels on members were the first idea, but each
change would have spread a roster to every gateway and ledger during the drain. The extra reads of the load driver are divided
among the machines; otherwise 60 drivers would each list 38,000 peers 2.5 times a second.

## Making the simulator fit

| Change | Effect |
|---|---|
| In-memory files are immutable 512-byte sectors, shared by cache and disk; zero sectors are nil | 38,000 nodes of `kestrel.yaml` have 8.5 GB of live heap. Before, 3,165 nodes peaked at 3.5 GB. |
| A tick computes its woken nodes in parallel, and applies their outputs in order | Same result for any number of cores. Only 2 cores' worth at 100 µs ticks: one descheduled worker stalls all. |
| `--tick 1ms` | 3 to 4.4 cores' worth. It adds about 9 ms to the median closure (52 to 62 ms), so it is not the default. |
| A ledger shares the configured rosters instead of keeping decoded copies | 20 MB less per voter at 100,000 nodes. Without it that run thrashed at a 48 GiB limit after 1.3 s. |

Wrong guess: that handshakes and disks would dominate. At 158 sites the largest term was rosters, because each of 790 voters
holds the whole fleet. That is linear for a real gateway, and quadratic only for the simulator. Handshakes are not cached.

Not built: one event queue per site, synchronized every WAN latency. It would have 50 barriers per virtual second instead of 1,000.

## Cost per delivery (simulated)

```sh
GOMEMLIMIT=58GiB kernwick lab sim scenarios/scale/sites-158.yaml --tick 1ms --report report.json
```

Each node gets the same 93 messages of 1 KiB in 3 s. Each row is one run; all have no violation and amplification of at most 1.0002.

| Sites | Nodes | Datagrams | Bytes | WAN bytes | Wake-ups | Syncs | Simulator CPU | Receipt frames/s | Broadcast p99 | Time, peak memory |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 633 | 2.17 | 1,287 | 0 | 2.96 | 0.50 | 137 µs | 2,125 | 301 ms | 6 s, 0.3 GiB |
| 6 | 3,798 | 2.21 | 1,261 | 3.5 | 2.98 | 0.49 | 145 µs | 2,991 | 479 ms | 24 s, 1.5 GiB |
| 60 | 37,980 | 2.22 | 1,252 | 4.5 | 3.01 | 0.47 | 153 µs | 4,362 | 653 ms | 316 s, 15 GiB |
| 158 | 100,014 | 2.02 | 1,245 | 4.7 | 2.88 | 0.46 | 149 µs | 5,567 | 466 ms | 851 s, 49 GiB |
| `saturation.yaml`, 150 messages/s for 2 s | 38,000 | 1.44 | 1,205 | 3.1 | 1.16 | 0.11 | 99 µs | 5,169 | 1,060 ms | 410 s, 30 GiB |

- Datagrams grow by at most 2% and bytes not at all. CPU grows by at most 12%, which is near the noise of this machine: an
  earlier commit gave 130, 138 and 137 µs for 1, 6 and 60 sites. It includes the link model and garbage collection.
- Traffic starts as soon as every node is ready, so the latencies include links that have just started. Why 158 sites
  needed 9% fewer datagrams was not examined.
- **Receipt frames at the busiest node do grow**, and 5,169/s at 5.7 million deliveries/s misses the target of 5,000. From 6
  to 158 sites they grow by 17/s per site. That fits one frame per site and 40 ms at the sender's leader, on top of the claims
  of its own devices, but the frames were not counted by source.

The first and fourth rows were repeated at `0ac44f0`, without a violation. From 1 to 158 sites, datagrams and wake-ups grow by 1%, and simulator CPU by 17% or 38%:
two runs of one site had the same counts, and took 90 and 77 µs. An earlier commit gave 68 and 102 µs for 1 and 60 sites. Its profile had no cost per site in the product, so cache misses are the likely cause.

| Sites | Nodes | Datagrams | Bytes | WAN bytes | Wake-ups | Syncs | Simulator CPU | Receipt frames/s | Broadcast p99 | Time, peak memory |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 633 | 1.76 | 1,245 | 0 | 2.56 | 0.46 | 90, 77 µs | 1,405 | 350 ms | |
| 158 | 100,014 | 1.78 | 1,232 | 4.2 | 2.59 | 0.44 | 106 µs | 2,670 | 568 ms | 659 s, 51 GiB |

## Gateways only, or scanners as relays too (simulated)

`scenarios/scale/gateway-relays.yaml` and `scanner-relays.yaml` are 4 s of `kestrel.yaml` with 5% of the devices degraded,
at `--tick 1ms`. Both have 926,815 deliveries and no violation. There is one run of each, with 302 closures.

| | 400 relays | 15,200 relays |
|---|---|---|
| `amplification`, `wan_amplification` | 1.026, 1.004 | 1.018, 1.000 |
| Closure p50, p99 | 62, 226 ms | 94, 499 ms |
| Closure p99 in the second in which scanners pause | 228 ms | 539 ms |
| Longest healthy delay, and for bulk | 0.48 s, 4.9 s | 1.04 s, 6.8 s |
| Datagrams per virtual second | 0.90 million | 1.76 million |
| Receipt frames/s at the busiest node | 4,142 | 5,581 |
| Time, peak memory | 279 s, 15 GiB | 797 s, 25 GiB |

Gossip among 15,000 relays does not amplify payloads. But each relay on a path adds a wireless hop, a paused scanner delays
the devices behind it, and digests and polls double the datagrams. `scanner-relays.yaml` therefore misses the closure limit of
250 ms that it inherits. **Gateways only stays the default.** Scanners should relay only where the gateways' links cannot
carry the site's traffic, as in `flat.yaml`.

## Real processes: 38,000 nodes on 60 machines with 8 cores each

These runs had one machine per site. [Later runs](several-machines.md#38000-processes) split the largest sites, and passed.

- `kestrel.yaml` at d402e03 **failed**. The five sites of 1,500 nodes saturated their machines (load 0.88 to 0.95) and their ledgers were unavailable. 13,367 of 18,192 publishes had no answer. Violations: P5 2,402,060, P4 `silently_skipped` 19,997, P6 69. We attribute the last two to sites that were still down at the end; no passing run confirms that. Amplification 1.007, WAN 1.046, at most 3,827 receipt frames/s.
- `kestrel-saturation.yaml` at 853b711 **failed** with P5 violations: 1.18 M deliveries/s, 5,880 of 9,025 publishes without an answer, 4,067 deliveries per CPU-second.
- A later `kestrel.yaml` run failed with one saturated site; its figures are in [release-timings.md](release-timings.md). That site alone had a closure p99 of 573 ms on a fast machine and collapsed on a slow one.
- Both scenarios were started at 3581489, but the machines were released before the records were collected: **no result**.
- All of these runs kept their data on a loop device, whose syncs stalled for seconds ([crowded-machines.md](crowded-machines.md)).
- On the machines' own disks, `kestrel.yaml` ran twice **without a violation**, at dc7f47a and 31ff6e9, with a closure p99 of 3.4 and 4.4 s. Before each run, the same
  8 s workload took 10 to 48 and 14 to 58 CPU seconds on the 60 machines, and the fastest got the largest sites. Site `s00` still filled its machine in every
  cluster of patches, and fell behind for up to 12 s. The report now has latencies by site, which shows that no other site did.
- `kestrel-saturation.yaml` ran at 50, 150 and 25 messages/s, in that order, at dc7f47a. The results are in [release-timings.md](release-timings.md).
  A site that falls behind recovers slowly. The guess is that its messages become catch-up traffic, which is sent without bursts and so costs more.
- `long-pause.yaml` once reported 5 `wrong_gap` violations, because the checker rejected a gap notice that starts early after a purge (design 3.5). The rule now
  accepts only the form that a tombstone gives. The repeat on 8 cores had no violation, and gateway memory grew by 2% (largest) and 5% (mean). That machine
  was too slow for the file's delay limit: 2.44 s against 2 s.
- `flat.yaml` passed once (1.70 s) and failed once (3.33 s) on real processes. The late nodes are the restarted relays themselves, which count as healthy
  after 2 s, have 1 MB to fetch, and grant only an eighth of their buffer for 3 s. The simulator gives 2.3 to 3.1 s at 05cb7f6 and 2.6 to 2.9 s at 31ff6e9,
  so the pass was luck. Not counting overtaken packets toward relays, which would break P3, gave 1.9 and 2.5 s. That explanation was wrong: see [relay-restart.md](../decisions/relay-restart.md).

## Receipt frames at the busiest node (simulated)

The fleet is `saturation.yaml` with one full site and 59 sites of 12 nodes, 3 s at `--tick 1ms`. It reproduces the miss
(5,182 frames/s against 5,169) in a minute. A temporary counter by message type gave the largest mean rate at any gateway:

| Source | Before | After |
|---|---|---|
| Its own devices | 2,025/s | 2,022/s |
| Other gateways of its site | 2,907/s | 1,391/s |
| Other sites | 1,251/s | 980/s |
| **Busiest node, busiest second** | **5,182/s** | **3,471/s** |
| Broadcast p99 | 1,148 ms | 1,213 ms |

The earlier guess, one frame per site at the sender's leader, was the smallest term. Each gateway reported every feed
every 10 ms to its border, which then held the facts for 40 ms anyway. Now remote feeds wait up to 40 ms at every hop, the
interval over the WAN grows by 1 ms per site beyond 40, and reports are aligned so that feeds share datagrams. The rows
give the first two changes separately; alignment was not measured by itself. `saturation.yaml` itself, with 38,000 nodes and the later
changes to bursts and the ledger, gives **3,797 frames/s** (one run, no violation).

## Remote closures waited for a new link

With all 400 gateways of `kestrel.yaml` and one robot per zone (simulated, 9 s, 56 samples), remote closures had a median
of 129 ms and a maximum of 232 ms. A leader had to dial the target site's voters before it could resolve a zone there.

| Option | Outcome |
|---|---|
| Keep a route from each leader to every other leader | Not built: 1,770 more idle WAN links, and about 280 handshakes on a gateway that has just won an election. |
| Make the leader the border of every feed | Not built: it moves all WAN traffic to the busiest gateway. |
| Send the first request through the gateway that already subscribes to the feed | Chosen. The first publish is accepted after 45 ms instead of 126 ms, and the maximum fell to 149 ms. |

The first version of the test passed without the change: a site's first leader has routes to all sites from its start.

## Where a gateway's CPU goes

Wrong guess: digests, polls and WAN links. In the simulated 400-gateway fleet, gossip and routing take about 2 ms per second and gateway.
The hottest leader received 2,980 Raft messages/s against about 160 polls, statuses and digests ([consensus](../decisions/consensus.md) has the ledger's side).

With real processes, 30 s of `kestrel-1.yaml` on 6 shared cores took 61 s in the gateways, 46 s in the devices and 2.7 s in the load
driver. The gateways' profile was wake-ups: 39% in the Go scheduler, 12% in the emulator's courier and 7% in `sysmon`. The driver
(0.3 cores at 150 publishes/s, with no part above 20%) was left alone. So the changes remove wake-ups:

| Change | Effect (simulated) |
|---|---|
| Gateways poll each other every 300 ms, and not at all in a fleet of one site | Polls at a follower of an 8-gateway site: 47/s before, none after. A dead border is noticed up to 150 ms later. |
| A digest round lasts 200 ms per neighbor, instead of 400 ms in all | An idle relay of `flat.yaml`: 122 to 100 calls of `Advance` per second |
| That, and 40 ms between the reports of relays that are not gateways | Under the load of `flat.yaml`: 396 to 356 calls/s; broadcast p99 1,265 and 1,287 ms |

`flat.yaml` passes in the simulator (1.9 s, amplification 1.015). With real processes before these changes, it used 3 cores
when idle and collapsed on 5. The protocol is not at fault, but the product's 12 wake-ups per delivery at a relay are.

## The machine's CPU time was too low

This kernel charges user and system time by sampling at 250 Hz, and measures only idle time exactly. In the same 8 s,
the sampled columns of `/proc/stat` gave 24.2 s, capacity less idle time 28.8 s, and the scheduler's own sum 30.5 s. The lab now
uses the second, which needs no cgroup. Every earlier `cpu_load` and `machine_cpu_s` is too low by up to a sixth.

## Single targets (simulated, one run each, before the changes above)

| `scenarios/targets/` | Result | Target |
|---|---|---|
| `no-faults`, `robot-return` | Closure p99 110 and 99 ms; confirmed at most 908 ms after a return | 1 s |
| `bulk-overload` | Longest closure 224 ms | 2 s |
| `relay-loss`, `leader-loss` | Longest closure 817 and 821 ms, median 53 ms | 1 s added |
| `mass-return` | Longest closure 1.25 s, but 2.7 s for `normal` messages and 3.3 s from a return | 2 s |
| `idle-patch` | 4.44 to 4.88 s | 4.2 s |

- The slow devices of `mass-return` had returned 2 s earlier and were still behind their own backlog. With a 14 s pause, the
  longest healthy delay is 1.44 s, and 0.82 s without the radio's cap. The handshake limit delays some links by a further 1.3 s.
- **Failed:** a patch takes 182 ms to be accepted, so the leader asked only a majority of the voters for it at first, to spare its
  uplink. That gave 185 ms and was reverted. The limit is probably one link's share of a gateway's credit.

## The soak

`soak.yaml` was cut to 65 real processes, a quarter of the publish rate and 20 minutes, with the same faults. Each ratio
is of minutes 15 to 20 over minutes 5 to 10. Neither run had a violation.

| Figure | First run | With the fix |
|---|---|---|
| Robot disk, mean and largest | **1.80, 1.67** | 0.89, 0.91 |
| Gateway disk, mean | 1.08 | 1.08 |
| Private memory, worst figure of any class | 1.16 | 1.17 |
| Closure p50, p99 | 1.06, 1.03 | **1.26, 1.47** |

- **A leak.** At each start, an inbox took the payloads of committed patches, whose segments were not deleted yet, for interrupted
  transfers and kept them for a further 10 minutes. A robot that restarted more often than that never freed them. Recovery now deletes them.
- The audit log grows by design, and is about the size of the gateways' growth.
- The second run failed its latency limit. Its last window shared the machine with a 38,000-node simulation, which is the likely cause. It was not repeated.
- A first attempt at the full rate on 3 cores was overloaded from its first second: the gateways alone need that much.
- Nine simulated minutes at full size (5.0 million deliveries) had no violation, but missed `max_healthy_delay` with 6.3 s. The cases
  examined were robots of the busiest zone, back from 50 s of isolation or a wipe. They count as healthy after 2 s, but have about 3.2 MB of backlog: 2.6 s at
  their link's rate, and 5.1 s as measured on an otherwise idle radio. The limit was left as it is.
