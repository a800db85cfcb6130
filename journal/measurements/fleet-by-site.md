# The whole fleet, site by site

## The questions

[Earlier runs](full-load.md#six-and-sixty-sites) kept no times by site, so one machine with steal decided each result. One machine of 32 cores holds two saturated sites. Only more machines can answer these:

1. With six saturated sites (24 machines of 8 cores), do the sites on quiet machines stay below 2 s? Does a site that loses CPU time recover, and does it delay the others? Where does a broadcast's time go?
2. In `kestrel.yaml` (80 machines), what is the closure p99 of local and remote senders when gateways have cores of their own, and why are the slowest closures slow?
3. Does `kestrel-saturation.yaml` (240 machines) confirm 5.7 million deliveries a second, also when a leader's machine is lost at the peak? It runs only after six sites pass.

## Result

| Target | Measured | |
|---|---|---|
| Local closure p99 of 100 ms | 104, 165 and 134 ms; 112 to 120 in the sites without steal | **Missed** |
| Remote closure p99 of 150 ms | 206, 234 and 210 ms | **Missed** |
| 5.7 million deliveries a second without a violation | 4.8, 3.9 and 5.2 million. Every run had late deliveries, and in one 5,091 expired. | **Missed** |
| A site that loses CPU time recovers | Within about 4 s of the end of an 80% loss. At 55% steal one site had no leader for 13 s. | Partly |
| It delays no other site | Its own sender's messages are late everywhere. Others' broadcasts [wait for it](../decisions/slow-sites.md) up to 230 ms. | Partly |

No receipt was false, and no order or limit was broken, in any of the 17 runs. All are listed below, and each was made once.

## Method

Virtual machines of 8 cores, whose processors differ by up to a factor of two, with `--gateway-cores 3`: gateways have three cores of a machine, and devices the other five. Hundreds of devices still share those cores and one disk, which real ones do not.

| Scenario | Machines | Placement |
|---|---|---|
| `kestrel.yaml` | 80 | `--split-sites 5 --gateway-machines 12` |
| Six or sixty saturated sites | 24 or 240 | `--split-sites 6` or `60`: four machines for each site. After `d44ec6ac`, also `--client-machines 1` or `6`. |

Each build had a temporary probe, which logged when a message passed each stage: every zone closure, or every 32nd or 64th broadcast at every 4th or 16th device. A UDP exchange aligned the clocks.
CPU shares are from `/proc/stat` during the load. A site has *high steal* if one of its machines lost 10% over some 5 s. Steal is given as the median and the highest over the machines.

## `kestrel.yaml`

| | `d44ec6ac` | `a9c24797` | `8dc342c6` | Limit |
|---|---|---|---|---|
| Steal, % | 2, 26 | 5, 39 | 6, 59 | |
| Local closures of a zone, p50 / p99, ms | 58 / 104 | 66 / 165 | 59 / 134 | [43 / 46](where-the-time-goes.md#the-time-and-its-limit) |
| - Sites without high steal (35, 23 and 14 of 60) | 53 / 112 | 54 / 120 | 54 / 115 | |
| - The others, always with `s00` | 59 / 104 | 68 / 166 | 60 / 138 | |
| Remote closures | 143 / 206 | 152 / 234 | 146 / 210 | 83 / 86 |
| Longest healthy delay; of a patch, s | 1.8; 13.7 | 1.4; 23.4 | 26.2; 26.5 | |
| Violations | 0 | 0 | **64** | |

The first two runs pass. The first precedes this release's changes to admission, failover, holds and patches, but the steal differs too much to compare closures. The longest patch is slower, in sites without steal too in the third run (24 s).
Before the third, a short run on each machine ranked them, and the busiest sites got the quietest. That did not help: two minutes later, machines of `s00` and `s01` lost half of their time.

**The third run failed through `s36`.** Its one machine lost 50 to 60% for a minute, and its 8 gateways then had no leader for 13 s. It has 58 late messages, and nine other sites one or two each. One answer was `pending` although 95% had confirmed,
with an unverified site, while `s36` had no leader. That is the documented outcome for a silent site, but the checker excuses only injected faults, and counts it under P2.

Phases of a local closure at `a9c24797`, in ms. "Typical" is p45 to p55, and "slowest" the slowest 1%. The columns are as in [the earlier tables](where-the-time-goes.md#phases).

| Phase | Limit | Typical, without high steal | Typical | Slowest | Half / 90% / last, typical | The same, slowest | Remote, typical |
|---|---|---|---|---|---|---|---|
| Until the commit | 2.2 | 4.8 | 5.5 | 6.8 | 6 | 7 | **51.1** |
| Feed to the relay | 0.4 | 1.1 | 1.7 | 2.0 | 7 / 8 / 8 | 9 / 11 / 11 | 23.5 |
| Wait in the relay | 0 | 0.1 | 0.1 | 0.1 | 7 / 8 / 8 | 9 / 11 / 11 | 0.1 |
| Downlink, until the robot's process has read it | 14.6 | 16.3 | 19.9 | **85** | 24 / 28 / 31 | 28 / 42 / 116 | 21.6 |
| Store on the robot | 10 | 10.4 | 11.0 | **41** | 34 / 40 / 44 | 38 / 72 / 159 | 11.9 |
| Uplink | 13.6 | 14.4 | 13.7 | 14.1 | 47 / 53 / 58 | 52 / 85 / 174 | 13.7 |
| Relay to the client | 2.6 | 5.6 | 8.7 | 8.8 | 65 / 66 / 66 | 70 / 98 / 184 | 27.1 |

**Why the last were last: a slower machine.** 64 of the slowest 67 closures ended on a machine with at least 10% steal in those seconds, and 53 in `s00`, one of whose robots' machines lost 39%. Half of their robots were done after 70 ms.
In the sites without high steal, the slowest five waited for the downlink (3), the robot's sync (1) and the commit (1).

At `d44ec6ac`, 36 of the slowest 38 closures of `s00` had their excess in the downlink, about 40 ms at one or two robots, which is one retransmission. They came in spells of a few seconds in one zone, at about the radio's loss rate.
The probable cause was that a closure lost its parity beside a late patch, which `4203f4c2` changed.

**A remote closure** takes two WAN round trips, 85 ms more than a local one, and nothing else. A p99 of 150 ms would need a local one of 65. [The design with one round trip](../decisions/remote-closures.md#a-second-look) is still not built:
it gives one message two writers, and changes the messages between sites, which upgrade one at a time.

## Six saturated sites

`saturation-six-sites.yaml` offers 570,000 deliveries a second. Every run accepted every publish, and none left a delivery pending.

| Commit | Steal, % | Broadcast p50 / p99, ms | Longest delay of each site, s | Violations | Deliveries per CPU-second |
|---|---|---|---|---|---|
| `d44ec6ac` (passes) | 7, 24 | 939 / 1,396 | 1.6, 1.6, 1.6, 1.7, 1.8, 1.9 | 0 | 13,245 |
| `8f472926`, with measured holds | 7, 24 | 505 / 1,438 | 1.7, 1.7, 1.8, 1.9, 1.9, **2.1** | 0 | 11,085 |
| `14c93758` | 4, 37 | 501 / 1,590 | 1.6, 1.7, 1.8, 1.8, **2.2, 2.3** | 0 | 11,119 |
| `fac88818` with the batches below | 2, 40 | 936 / 2,764 | 1.6, 1.7, 1.7, 1.7, **3.1, 3.4** | 0 | 11,123 |

With the shorter holds the median is halved, and a delivery costs 19% more CPU time; other changes and the placement differ too. The last three runs miss the scenario's 2 s. Each longest delay is in second 32, when the robots that were paused for 20 s count as healthy again. Their backlog alone needs over 3 s of their link, which leaves
little slack. Each site above 2 s had a machine with 17 to 40% steal, or one whose processor needed 1.5 times the usual CPU time. The other sites stay below 2 s.

In five further runs, real-time busy loops took 80% of each core of one machine from second 35 to 45. It had the leader, one more gateway and a quarter of the devices of `s05`.

| Commit | Longest delay in `s05`, s | Its last second with a message above 2 s | In the other sites, s | Violations |
|---|---|---|---|---|
| `d44ec6ac` | 10.5 | 46 | 4.3 to 4.4, for the sender of `s05` | 1,579 |
| `8f472926` | 27.0 | 59 | 27.0 to 27.3: that sender got no admission until the others stopped | 2,230 |
| `14c93758`, with admission by the queueing delay | 10.1 | 46 | 1.8 to 1.9; 3.5 in second 32 | 1,690 |
| `fac88818` | 10.6 | 46 | 1.7 to 2.7 | 1,665 |
| The same with [batches on a first link](../bugs/batches-on-a-first-link.md) | 9.6 | 45 | 1.8 to 3.3 | 1,477 |

At `8f472926`, a sender's site lost the machine of its leader for 10 s. The loss delayed no healthy device beyond 1.5 s. The **return** did: 158 restarted devices filled their machine while they fetched their backlog one payload at a time,
and were up to 7.1 s late, with 908 violations. A restarted device gets no batches, because its application may skip messages.

Sixty sites of 23 nodes on the same 24 machines, at the full rate and `d44ec6ac`, passed with 463 / 906 ms. A sender's leader used 0.3 to 0.5 cores, so the number of sites alone is no limit.

## `kestrel-saturation.yaml`

The first run followed the six sites that passed. The other two were made although six sites then missed the 2 s, since they had no violation. **All three failed.** Every publish was accepted.

| | `d44ec6ac` | `276030a3` | The same, `saturation-machine-loss.yaml` |
|---|---|---|---|
| Steal, % | 3, 50 | 5, 67 | 8, 64 |
| Sites with high steal | 56 | 59 | 60 |
| Deliveries; expired | 342,950,000; 0 | 342,944,909; **5,091**, all in `s58` | 338,352,000; 0 |
| Deliveries a second, until the last receipt; offered | 4.80 of 5.72 million | 3.94 of 5.72 | 5.22 of 5.64 |
| The median site's broadcast p50 / p99 / longest, s | 1.0 / 1.9 / 3.1 | 0.7 / 5.5 / 6.8 | 0.7 / 2.2 / 3.4 |
| The latest sites: longest delay, s (peak steal, %) | 18.9 (52), 17.7 (58), 14.8 (69) | Never (74), 22.8 (69), 20.9 (64) | 14.2 (69), 10.0 (69), 9.6 (70) |
| Late messages | 3,774 | 8,929 | 8,531 |
| Deliveries per CPU-second | 12,676 | 11,235 | 11,562 |
| A gateway's peak memory, MiB | 427 | 460 | 449 |

In the last run the fault killed the leader of `s20` in second 35, and the sites that had kept up were at their usual delay about 3 s later. After the restart of that machine, `s20` was up to 8.5 s late.

The limit of a broadcast is 87 ms without a loss: one WAN round trip, two commits, the radio with its whole jitter in both directions, and a robot's sync. Phases at `276030a3`, in ms:

| Phase | Limit | The median device | The last device, typical | Half / 90% / last, typical | The same, slowest 1% |
|---|---|---|---|---|---|
| Every site's targets, and the commit | 2 | 137 | 137 | 137 | 170 |
| Feed to the relay | 20 | 32 | 103 | 173 / 178 / 233 | 204 / 212 / 308 |
| Wait in the relay | 0 | 47 | **28,007** | 225 / 332 / 28,274 | 320 / 542 / 33,933 |
| Downlink | 16 | 21 | 78 | 245 / 369 / 28,393 | 341 / 566 / 34,176 |
| Store on the device | 10 | 10 | 59 | 260 / 419 / 28,557 | 409 / 668 / 34,226 |
| Uplink | 15 | 12 | 16 | 271 / 431 / 28,571 | 420 / 684 / 34,242 |
| Relay to the client | 23 | 135 | 310 | 409 / 564 / 29,129 | 564 / 795 / 34,991 |

| Share of a machine's 8 cores, %: median, p90, highest | `kestrel.yaml`, `a9c24797` | Saturation, `276030a3` |
|---|---|---|
| Computing, in user mode | 9, 14, 17 | 9, 13, 23 |
| In the kernel: sockets, disk and scheduler | 12, 17, 24 | 13, 17, 26 |
| Network interrupts | 2, 3, 4 | 3, 4, 5 |
| Idle with a disk request | 2, 4, 6 | 4, 5, 18 |
| Waiting for the hypervisor | 5, 18, 39 | 5, 26, 68 |
| Idle, waiting for a datagram or a timer | 68, 85, 89 | 66, 80, 86 |

**Why the last were last: a slower machine.** 90% of a typical broadcast's devices had confirmed after 564 ms. The last were on a machine that lost two thirds of its time throughout, and so lacked the CPU time for 150 messages a second.

## What stands in the way

- **The machines.** A saturated site's machine needs 30% of its 8 cores. In each run some of the 240 lost 50 to 70%.
- **A sender's leader has little slack.** For 25 messages a second to 38,000 targets it runs for 0.8 to 0.9 s of each second, 71% of that in its one receiving loop and 40% in the ledger. When 1,900 devices return, every site gets 30 or more late messages.
  At `276030a3` the traced ones were all of the sender in `s50`, whose leader's machine then lost 56%, and which waited up to 5.6 s for acceptance. This limit is the product's, and only sixty sites show it.
- **Coordination costs the median device two thirds of its time:** 137 ms for the slowest site's targets, and 135 ms for the merging of receipts, against 25 for both.
- **Eight gateways on the time of 1.4 cores still lose their leader,** as `s36` did.
