# 66 nodes. The sites with 1 and 2 gateways borrow voters, so use it with `--local-faults overlapping`.
seed: 1
duration: 10s
wan: {latency: 15ms, rate: 200Mbit, loss: 0.001}
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 1ms}
  scanner: {formats: [1, 2], rate: 50Mbit, buffer: 1MiB, latency: 3ms, jitter: 2ms, loss: 0.002, fsync: 5ms}
  robot: {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms, jitter: 5ms, loss: 0.01, fsync: 10ms}
sites:
  - {count: 1, zones: 2, radio_rate: 100Mbit, nodes: {gateway: 3, scanner: 5, robot: 15}}
  - {count: 1, zones: 2, radio_rate: 100Mbit, nodes: {gateway: 2, scanner: 5, robot: 15}}
  - {count: 1, zones: 2, radio_rate: 100Mbit, nodes: {gateway: 1, scanner: 5, robot: 15}}
