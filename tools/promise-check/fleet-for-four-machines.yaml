# 252 nodes for four machines with 8 cores each. With --spread-gateways, each ledger has its voters on three machines.
seed: 3
duration: 10s
wan: {latency: 15ms, rate: 200Mbit, loss: 0.001}
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 1ms}
  scanner: {formats: [1, 2], rate: 50Mbit, buffer: 1MiB, latency: 3ms, jitter: 2ms, loss: 0.002, fsync: 5ms}
  robot: {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms, jitter: 5ms, loss: 0.01, fsync: 10ms}
sites:
  - {count: 4, zones: 5, radio_rate: 500Mbit, nodes: {gateway: 3, scanner: 10, robot: 50}}
