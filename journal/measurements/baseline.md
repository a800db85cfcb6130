# The baseline, and the final timing

In the journal, `baseline` is the commit `47368159dc18`. Its tag was not kept. It was timed against `d402e03` on the unmodified `scenarios/site.yaml`, alternately
and without warm-up runs, on an otherwise idle 32-core AMD EPYC virtual machine. Commits after `d402e03` were not timed on
this scenario.

```sh
kernwick lab run scenarios/site.yaml --report report.json
```

All six runs pass `expect`, with no violation, 574,747 deliveries and nothing pending.
[release-timings.md](release-timings.md) has each run of `d402e03`.

| Metric | Baseline 1 | Baseline 2 | Baseline 3 | `d402e03`, range |
|---|---|---|---|---|
| Closure p50, ms | 72 | 72 | 67 | 62 to 64 |
| Closure p99, ms | 183 | 161 | 143 | 117 to 122 |
| Closure p99.9, ms | 338 | 237 | 214 | 153 to 215 |
| Closure p99 of the first second, ms | 420 | 357 | 258 | 131 to 153 |
| Completion p99, s | 17.7 | 17.6 | 17.6 | 17.7 to 17.8 |
| Broadcast p99, ms | 674 | 577 | 585 | 512 to 527 |
| Acceptance p50 / p99, ms | 10.5 / 73 | 10.5 / 63 | 8.5 / 39 | 7.1 to 7.9 / 31 to 34 |
| Longest healthy delay, s | 1.82 | 1.66 | 1.67 | 1.07 to 1.66 |
| Longest bulk delay, s | 7.44 | 7.08 | 7.37 | 6.23 to 6.40 |
| Robot amplification | 1.13 | 1.13 | 1.13 | 1.13 |
| Deliveries per CPU-second | 1,008 | 1,047 | 1,103 | 1,021 to 1,075 |
| CPU seconds of the nodes | 570 | 549 | 521 | 535 to 563 |
| CPU seconds of the machine, by `/proc/stat` | 610 | 590 | 555 | 439 to 477 |
| CPU seconds of the whole command, by the hypervisor's host | 877 | 843 | 807 | 822 to 863 |
| Private memory: gateway / robot / scanner, MB | 242 / 7.4 / 7.8 | 235 / 7.4 / 8.1 | 239 / 7.4 / 7.9 | 259 to 261 / 7.5 to 8.0 / 7.3 to 7.4 |

The median closure p99 fell from 161 to 119 ms, and the ranges do not overlap. The baseline improved with each run, so the
last pair (143 against 117 ms) is the cautious estimate. CPU time did not improve: `/proc/stat` shows a fall, but neither
the processes' clocks nor the host does. Gateways use 9% more memory.

## What changed besides the protocol

Each commit ran its own lab. These runs do not separate the following changes from the product's, so part of the gain is
the lab's. The effects are reasoned, except where a figure is given.

| Change | Effect on the comparison |
|---|---|
| Gateways run at niceness -20 | Favours the newer commit: devices no longer preempt gateways. Acceptance p99 halved, and this may be why. |
| A separate goroutine sends held datagrams | Favours it: the emulator adds less delay of its own. The emulator's CPU time went from 17 to 18 s to 18 to 19 s. |
| No tick between relays | Favours it: less emulator delay on the ledger's path and between relays |
| A 3 s warm-up before the fleet is ready | Favours it: see the first second's p99. That second has about 70 of 4,148 samples, enough to move both p99 and p99.9. |
| Rarer stream heartbeats | Favours it slightly: less work for gateways and the client |

## The peers

The first comparison on an idle machine, at `7cc6da1`, is in [release-timings.md](release-timings.md). Kernwick loses both workloads.

- Brokers and the proxy were first given the gateways' niceness.
- [peers.md](peers.md) asks whether the harness handicaps NATS, after 1,084 ms on a busy machine. It does not: the p99 is 231 to
  249 ms with one device in each process and 255 ms in one run with `--nodes-per-process all`, against the earlier 272 ms.
  Batched Mosquitto's 20,422 deliveries per CPU-second is within 2% of the earlier 20,800, under different accounting.
- Kernwick's closure p50 on `peer-patch` is 0.7 to 2.0 s, so the delay is a sustained queue and not a tail. It was not profiled.
  The guess is that 375 robots receiving the patch near their link rate saturate the shared disk or the gateways; the
  peers pace at 4 Mbit/s. Slower bulk pacing is the first thing to try, since the patch has 2 to 3.5 s to spare.
- The first of the three passes waited 44 s for the host's CPUs, against 5 to 7 s, and has Kernwick's worst run.
- For lack of time, batched NATS ran once, and the unbatched peers on `peer-saturation` and Kernwick with `all` did not run.
  Each pass was a separate `--repeats 1` invocation on the same machine; the plot is drawn from their merged summaries.

## At 3581489

Closure p99 on `site.yaml` was 104.3, 90.5 and 88.2 ms against the baseline's 261.5, 167.3 and 160.1, with 1,587 to 1,790 deliveries per CPU-second.

- `relay-loss.yaml` failed on real processes with a delay of 7.3 s and little host contention; the simulator gives 0.8 s. Not examined.
- `robot-return.yaml` failed with 6.6 s while the host withheld 513 CPU seconds. It needs a repeat.
- Soak, 30 minutes, 0 violations: memory grew by at most 4% and closure p99 by 8%. It **failed** two checks: the gateways' largest
  disk use grew by a factor of 1.27 (113 to 144 MB; limit 1.2), and the longest healthy delay was 5.4 s (limit 2.5 s).

## At dc7f47a

The alternating runs against `baseline` and the peers are in [release-timings.md](release-timings.md). Against 05cb7f6, the gain is CPU time:
`peer-saturation.yaml` went from about 10,600 to 15,900 deliveries per CPU-second ([leaf-cpu.md](../decisions/leaf-cpu.md)). Closure p99 did not improve.

- The 7.3 s of `relay-loss.yaml` did not recur in eleven runs on 8 and 32 cores, which gave 1.4 to 2.3 s. Its cause is unknown. The lab now reports disk stalls, which it could not show then.
- A first alternating series, at dc7f47a, gave a closure p99 of 94.7, 96.5 and 92.9 ms against 205.6, 180.5 and 160.9. `relay-loss.yaml` then missed its 2 s once in three runs (2.03 s).
- `robot-return.yaml` passes on a quiet host.
- Reasoned, not measured: p99 sits at a cliff. Both copies of a closure are lost toward one of 25 robots in 0.25% of closures, and each such loss also delays the next closures to that robot.
  A third copy would raise `robot_amplification` from 1.13 to about 1.26, beyond the scenario's limit, so it was not built.
- Three product changes followed dc7f47a, all on failure paths: [repeated appends](../decisions/consensus.md#copies-of-an-append-to-a-wiped-voter),
  [a failed primary's window](../decisions/credit.md#the-window-of-a-failed-primary) and [stream timeouts](../reviews/release-check.md#the-second-soak-and-streams-on-a-throttled-gateway).
- `faults.yaml` at 31ff6e9, on a shared host, had no violation with 1,100 device power losses for each of three seeds. Seeds 2 and 3 passed. Seed 1 **failed** its delay limit with 4.2 s,
  in seconds in which the hypervisor withheld 36 to 40% of the processors. It was not repeated.
