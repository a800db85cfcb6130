# Brokers on lossy links

## Problem

`bench/` compared only lossless workloads, through a TCP proxy. A proxy cannot lose or reorder a packet, so the main job,
`site.yaml`, had no comparison. A separate prototype had found the brokers' best settings for it. That prototype had the scenario
as constants, its own link model, health rule and protocol clients, and all devices in one process.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Links | `tc netem`; TUN devices and `emulator.Network` | The lab's model, so that queues, the shared radio and throttles are the same code for all systems. I did not try netem. |
| Namespace | A named one; a second copy of the harness; one locked thread | The thread. Sockets and processes are created on it. The namespace has no name, so nothing remains to remove after a crash. |
| Latencies | Export the health rule and the quantile; give the receipts to the checker | The checker. Each receipt is an observation, and one function reads the reports of all systems. Its violations are ignored for a broker, which makes none of those promises. |
| Tail after a fault | Compute it in `bench/` | A field of the lab's report, `steady_closure_p99_ms`, because Kernwick needs the same figure. |
| Pause | Block a goroutine; `SIGSTOP` | `SIGSTOP`, as in the lab. It needs one device in each process. |
| Clients | Minimal ones; the libraries | The libraries. Paho writes each PUBACK separately, which would be 16 radio packets for one batch, so the harness encodes them with Paho's packet types and writes once. |
| Duplicates | Discard at the commit; on arrival | On arrival. Otherwise a closure's second copy starts a commit of waiting `normal` messages, which can hold the disk for 10 ms. |

## Is the run fair?

The prototype and `bench/` ran alternately on 20 s of `site.yaml`, once each, on 32 cores at a load average of 38 to 65.
All four runs had 209,692 deliveries and 1,424 closure samples.

| Closure p50 / p99, ms | Prototype | `bench/` |
|---|---|---|
| NATS | 54 / 166 | 46 / 73 |
| Mosquitto | 50 / 95 | 48 / 107 |

The differences are within that machine's noise. At a load average near 300, `bench/` gave medians of 124 and 188 ms, and its
links delivered 1.5 to 2 ms late instead of about 0.5 ms. Each run therefore records `link_lag_ms`.
