# A fleet for the promise check: 5 voters in s00, 3 in s01 and s02. The check brings its own traffic and faults.
seed: 1
duration: 10s
wan: {latency: 15ms, rate: 200Mbit, loss: 0.001}
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 1ms}
  scanner: {formats: [1, 2], rate: 50Mbit, buffer: 1MiB, latency: 3ms, jitter: 2ms, loss: 0.002, fsync: 5ms}
  robot: {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms, jitter: 5ms, loss: 0.01, fsync: 10ms}
sites:
  - {count: 1, zones: 4, radio_rate: 100Mbit, nodes: {gateway: 5, scanner: 8, robot: 24}}
  - {count: 2, zones: 3, radio_rate: 100Mbit, nodes: {gateway: 3, scanner: 6, robot: 18}}
