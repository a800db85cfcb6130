# 72 nodes: half of fleet-with-relays.yaml, so that 8 cores have the spare CPU that promise P5 assumes.
seed: 2
duration: 10s
wan: {latency: 40ms, rate: 100Mbit, loss: 0.005}
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 3ms}
  hub: {formats: [1, 2], rate: 200Mbit, buffer: 4MiB, latency: 1ms, fsync: 5ms, relay: true}
  scanner: {formats: [1, 2], rate: 50Mbit, buffer: 1MiB, latency: 3ms, jitter: 2ms, loss: 0.005, fsync: 10ms}
  robot: {formats: [1], rate: 5Mbit, buffer: 64KiB, latency: 10ms, jitter: 10ms, loss: 0.03, fsync: 20ms}
sites:
  - {count: 1, zones: 4, radio_rate: 100Mbit, nodes: {gateway: 3, hub: 3, scanner: 8, robot: 30}}
  - {count: 1, zones: 2, radio_rate: 100Mbit, nodes: {gateway: 4, hub: 2, scanner: 6, robot: 16}}
