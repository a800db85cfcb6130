# One site on several machines

## Problem

The lab put each site on one machine. Site `s00` of `kestrel.yaml` needs about 15 cores, so its closure p99 of 2 s measured an 8-core machine
([crowded-machines.md](crowded-machines.md)). The radio, the WAN queues and the P3 monitor were atomics in shared memory. Between machines, the
monitor checked each sending machine alone, and every machine had a whole radio and a whole WAN of its own.

All figures are single runs on virtual machines (AMD EPYC, 8 cores unless stated), whose speed differs by up to 2x. The product changed between the sections.

## The test network

| Measured with a UDP probe | |
|---|---|
| Round trip: least, median, p99 | 1.0 to 1.8, 1.7 to 4.3, 3.5 to 12 ms. The scenarios have 0.8 ms between gateways. |
| Stalls | 180 to 270 ms, a few per run on some pairs. The network is a tunnel over TCP, and its timeout counter rose. |
| Capacity | 40,000 datagrams/s without loss; about 600 Mbit/s with large ones. The tunnel takes 20 to 45 µs of the machine's CPU per datagram, on one thread. |
| Clocks | 3 to 24 ms apart, drifting by 10 to 40 ppm |

## Time

| Option | Outcome |
|---|---|
| Relative times in the trailer, as before | Every real delay adds to the emulated one, and a paused receiver cannot tell when a datagram was offered. |
| Wall clocks | 24 ms at a robot's rate is half of its buffer. |
| Two-way synchronization, as in NTP | It would remove a further 0.6 ms per hop, but an asymmetric path could deliver early. Not built. |
| **The least difference between arrival and sending time, with an allowance for drift** | Chosen. It needs no messages, and is never early. |

## The monitor

The receiver is the only process that hears from every sender. Senders therefore report what they drop, and the receiver replays all offers and its own
releases in order of time, 1 s late. A check at the time of the read, as before, misses an over-grant toward a paused robot: it consumes 16 datagrams before it
reads the next 16. `TestMonitorSumsMachinesTowardAPausedReceiver` accepts 64 datagrams and reports the 65th.

What remains weaker: the buffer of a receiver that never reads again, and the last second before a kill. The senders' own rate checks still cover both.

## Shared queues

| Option | Outcome |
|---|---|
| One process that owns the queue | A further real hop for each datagram, through one machine. Not built. |
| A fixed share per machine | **Chosen for the radio.** Its load follows the robots, and the sum cannot exceed the rate. It errs toward strictness. |
| A replica per machine, with usage notices | **Chosen for the WAN.** One border carries a whole feed, and a twelfth of the rate would starve it. Robots would need a notice to every machine. |

## Placement

30 s of `kestrel-6.yaml` unless stated. The figures are for the closures of `s00`, with the 8% that come from remote senders.

| Machines | Placement | p50 / p99, ms | Highest load, steal |
|---|---|---|---|
| 6 | One site on each | 27,359 / 42,154 | 0.94, 2% |
| 9 | 3 for all gateways | 131 / 523 | 0.69, 23% |
| 9 | The same, with `--spread-gateways` | 126 / 278 | 0.67, 15% |
| 13 | 4 for the gateways of `s00`, 5 for its devices; 120 s with the loss of its leader's machine | 66 / 228 | 0.32, 4% on those nine |
| 13 | Devices beside their primary relay; 3 late patches | 85 / 259 | 0.73, 44% on one machine |
| 71 | The same, 6 for `s00`; all of `kestrel.yaml` | 67 / 165 | 0.44, 7% on those six |

- Wrong guess: that gateways on machines of their own would be fastest. Every device datagram then crosses the tunnel, which took 0.6 of its one core
  on a gateway machine. A small site had a median of 52 ms on one machine, 58 to 78 ms with separate gateways, and 91 ms with spread ones.
- A leaf ranks its relays by a hash of the names, so the lab can compute its primary and put it there. Only that placement can carry `kestrel-saturation.yaml`.
  For closures it is worse. 30 s of `kestrel-1.yaml` had a p99 of 165 ms on 6 such machines and 176 ms on 12, against 108 and 117 ms with 4 gateway and 5 device machines.
  The uneven shares of each zone, and so of the radio, are a possible cause that was not examined.
- Splitting for the best balance gave `s00` 14 machines and 1 or 2 robots of a zone on each. Parts below three quarters of a machine's mean load now stay whole.
- The costs in `lab/cluster/estimate.go` are rounded from these runs.
- One machine with high steal decides the p99 of every site on it. A 4 s run beforehand finds some such machines, but steal moves within minutes.

## Faults of the first version

- Nodes of a run that had not ended yet sent datagrams without a trailer to the next run. Their last bytes read as drop notices of 14 MB: 776 false P3 alarms.
- A leaf ran its downlink at each datagram's own time. After a stall of 60 ms, a newer notice was read first, and the queue dropped the older datagrams as overflow.
- A tolerance of 10% in the number of parts left one of 12 gateway machines empty, and put the leader and a second gateway on 2 cores: closure p99 2.6 s.

## Pinning and priorities

Each variant ran once on each of three machines, in rotated order, with a whole site of 633 nodes on the machine.

| Gateways | 10 closures/s and 6.5 notices/s: closure p50; p99, ms | 150 messages/s to all nodes: longest delay, s |
|---|---|---|
| Pinned, with 2 ms ticks, sessions and niceness | 62, 60, 60; 105, 109, 73 | 9.6, 11.9, 24.2 |
| Sessions and niceness only (**kept**) | 54, 54, 53; 74, 77, 66 | 29.5, 8.9, 11.1 |
| Neither | 54, 52, 53; 91, 65, 69 | never confirmed twice, 44.0 |

Pinning, the coarse ticks and the real-time disk priority are removed. On separate machines, sessions and niceness made no difference (p99 209 and 212 ms).
They stay because they keep a full machine from collapsing.

## Product rules for full machines

A leaf delays its reads when it wakes late (`latenessFactor`), and a relay lengthens its bursts when receipts are late (`backoffGain`). Both were set to 0.

| Workload | With the rules | Without |
|---|---|---|
| `kestrel-1.yaml` on two sets of 9 separate machines: closure p99, ms | 117, 108 | 108, 98 |
| `site.yaml` on each of six single machines: closure p99, ms | 260, 296, 439, 235, 133, 168 | 300, 458, 277, 352, 115, 213 |
| Six sites at 150 messages/s on 12 machines: longest delay; device CPU | 2.5 s; 705 s | 8.4 s; 772 s |

They gain nothing on separate machines, and may cost 10 ms there. They stay, because `kestrel-saturation.yaml` can only run on nearly full machines.

Wrong guess: that the relay's rule caused the misses at saturation, because three runs without it passed and three with it failed. With the machines exchanged, the results followed the machines.

## 38,000 processes

These are all full-size runs with `--split-sites 5`. Those on 80 machines also had `--gateway-machines 12`. Each met its `expect` block, with about 32 million deliveries and no violation.
**All miss the target of 100 ms for local senders and 150 ms for remote ones.**

| Scenario, seed | Commit, machines | Closure p50 / p99, ms | p99 of `closures`, `site_closures`, `remote_closures` | Longest healthy delay; bulk, s | Load: median, highest | Steal: median, highest |
|---|---|---|---|---|---|---|
| `kestrel.yaml`, 7 | `41ee1e3`, 71 | 63 / 164 | 126, 134, 204 | 1.49; 22.7 | 0.37, 0.56 | 0.3%, 12% |
| `kestrel.yaml`, 7 | `0ac44f0`, 80 | 65 / 165 | 131, 146, 205 | 1.69; 22.4 | 0.35, 0.74 | 0.6%, 25% |
| `kestrel.yaml`, 11 | `0ac44f0`, 80 | 70 / 170 | 133, 143, 218 | 1.20; 16.7 | 0.34, 0.53 | 0.5%, 18% |
| `kestrel-machine-loss.yaml`, 7 | `0ac44f0`, 80 | 74 / 191 | 175, 195, 244 | 1.68; 23.2 | 0.35, 0.53 | 0.5%, 19% |

- In the last run, the fault killed the three gateways on the machine of the leader of `s00`. The longest closure took 1.14 s. That machine's `lab run` process and kernel stayed up.
- Site `s00` has more than half of the closures. Its median was 77 ms with seed 11, against 52 to 70 ms at the next nine sites. Two of its gateway machines had 10% steal.
- A remote closure needs [two WAN round trips](../decisions/remote-closures.md).
- At `0ac44f0`, robot amplification was at most 1.046, a node received at most 3,017 receipt frames/s, and a gateway used at most 336 MiB.

## Saturation

`kestrel-saturation.yaml` was **not run** at full size, because no full-length run of one site passed.

| 150 messages/s to | Machines | Longest healthy delay, s | Highest load, steal |
|---|---|---|---|
| One site | 1 | Falls behind, at about 110 messages/s | |
| One site, two runs | 3 | 8.0 and 4.3, with P5 violations | 0.69, below 1% |
| One site, for 38 s | 4, and 1 for the client | 2.22, without a violation | 0.42, 2% |
| Six sites, for 25 s | 18 | 2.28, with 6 P5 violations | Steal 22% |

The delay is about 0.5 s until paused devices return with [a long backlog](../decisions/long-backlog.md).
