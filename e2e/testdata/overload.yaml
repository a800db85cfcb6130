# The site of BenchmarkOverload, which sends its own traffic.
seed: 1
duration: 1s
wan: {latency: 20ms, rate: 200Mbit}
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 1ms}
  scanner: {formats: [1, 2], rate: 50Mbit, buffer: 1MiB, latency: 3ms, jitter: 2ms, loss: 0.001, fsync: 5ms}
  robot:   {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms, jitter: 5ms, loss: 0.01, fsync: 10ms}
sites:
  - {count: 1, zones: 5, radio_rate: 900Mbit, nodes: {gateway: 3, scanner: 50, robot: 75}}
traffic:
  - {name: closures, rate: 1, size: 1KiB, priority: safety, scope: zone, classes: [robot]}
