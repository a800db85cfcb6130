# Comparing with NATS JetStream and Mosquitto

## Problem

An earlier, separate harness measured the brokers: p99 272 ms during a patch (NATS), and 20,800 deliveries per CPU-second
with 12 broadcasts in a message (Mosquitto). Those figures cannot stand beside a lab report. That harness had all 625 devices
in one process, warmed up for 1 s, sampled only the closures published during a patch, and counted its publisher, its link
emulation and the kernel's sync work as the devices' CPU time. `bench/` keeps its tuned settings and removes these differences.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Workload | Constants in the harness; the scenario files | The files, through the lab's parser and plan. Times and payloads cannot drift apart. |
| Samples | Closures during a patch; all closures | All. The first set depends on how long each system's patch takes, so the systems would be judged on different messages. The brokers' patches cover 13.5 of the 15 s anyway. A system that finishes its patch sooner has more idle samples. |
| Links | A `net.Conn` wrapper in each device; a proxy in the harness | The proxy. A wrapper adds two timer wake-ups for each message to a device process, and wake-ups are its main cost (see [runtime.md](runtime.md)). Kernwick's leaves do not pay them, because relays hold the datagrams. I reasoned this and did not measure the wrapper. |
| Sync | Blocking `fdatasync`; Kernwick's `aio` package | `aio`. It runs the sync on a kernel worker, whose time no process is charged for. Giving it to Kernwick alone would hide Kernwick's largest cost and count the peers'. The machine-wide column shows it for both. |
| Kernwick's emulator | Subtract `emulator_cpu_s`; leave it in | Left in, so the figure is the lab's own and the bias is against Kernwick. |
| Default layout | Both; one device per process | One per process, which is how devices run. Both layouts need about 20 minutes. |
| Plots | A plotting library; templates | Two SVG templates, with no further dependency. |

## Validation

One shortened run of each broker with 625 devices, on 16 of 32 cores while other jobs kept the load average at 16 to 26.
They show that the harness works at full size. They are not results.

| Run | p50 / p99 ms | Patch | Deliveries per CPU-second | CPU seconds: broker, devices, harness |
|---|---|---|---|---|
| NATS, `peer-patch` for 8 s, 1 per process | 560 / 1,084 | 10.7 s | 1,681 | 20.4, 39.3, 18.0 |
| Mosquitto batched, `peer-saturation` for 6 s, all in one | 111 / 231 | | 41,667 | 2.3, 11.2, 9.4 |

- Every delivery was confirmed in both.
- Mosquitto's figure is twice the earlier 20,800. That is accounting, not speed: with the harness's CPU time it is 24,600,
  and the kernel's sync work has left the process too. The same-run figure is the one to beat.
- NATS's p99 is four times the earlier 272 ms. The busy machine, the layout, the proxy and `aio` all differ, and one run
  cannot separate them. If an idle machine does not bring `--nodes-per-process all` near 272 ms, this harness handicaps the
  peers, and the earlier figure is the fair one.

## Interleaved results

Commit `dc7f47a`, NATS 2.15.3 and Mosquitto 2.0.11, on a 32-core AMD EPYC virtual machine that ran nothing else. There were three
passes over both workloads, each starting with the next system, and a `sync` before each run. Cells list passes 1, 2 and 3. No run
had a violation or a pending delivery. [comparison.svg](../../docs/images/comparison.svg) plots the medians and the worst runs.

| `peer-patch` | Closure p50, ms | Closure p99, ms | Patch, s | CPU seconds |
|---|---|---|---|---|
| Kernwick | 183, 158, 176 | 559, 229, 352 | 8.31, 7.81, 7.95 | 228, 225, 225 |
| NATS | 177, 151, 154 | 293, 254, 236 | 8.56, 8.47, 8.48 | 184, 162, 163 |
| Mosquitto | 142, 138, 150 | 535, 249, 357 | 8.49, 8.48, 8.54 | 143, 135, 140 |

| `peer-saturation` | Broadcast p50, ms | Broadcast p99, ms | Deliveries per CPU-second | Per CPU-second of the machine |
|---|---|---|---|---|
| Kernwick | 124, 125, 151 | 291, 384, 375 | 15,890; 15,882; 14,531 | 11,707; 11,664; 10,740 |
| Mosquitto, batched | 100, 99, 99 | 142, 141, 141 | 21,099; 20,964; 20,803 | 13,518; 12,877; 13,272 |
| NATS, batched | 99, 100, 109 | 143, 143, 157 | 18,648; 17,823; 16,197 | 11,853; 11,360; 8,980 |

- By medians, Kernwick's closure p99 is 1.39 times NATS's, against a target of 0.5. Its patch takes 0.94 times as long.
- Its deliveries per CPU-second are 0.76 times Mosquitto's, against a target of 2, and its broadcast p99 is 2.7 times as long.
- The host was contended in passes 1 and 3: the virtual CPUs waited 197, 23 and 169 s for it. Kernwick's `peer-patch` runs had a
  `cpu_steal` of 0.19, 0.01 and 0.15, and their p99 follows that order. The harness does not record steal for the peers, so these
  runs do not rank the closure p99 reliably. In the quiet pass the three systems are within 11%, still far from the target.
- NATS's median p99 of 254 ms is below the earlier harness's 272 ms, so this harness does not handicap it.
