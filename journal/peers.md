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
