# Three patches of 4 MiB to one zone of an idle site. The summary also gives the start time and the memory of a robot.
seed: 2
duration: 25s
drain: 20s
wan: {latency: 20ms, rate: 200Mbit, loss: 0.0005}
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 1ms}
  scanner: {formats: [1, 2], rate: 50Mbit, buffer: 1MiB, latency: 3ms, jitter: 2ms, loss: 0.001, fsync: 5ms}
  robot:   {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms, jitter: 5ms, loss: 0.01, fsync: 10ms}
sites:
  - {count: 1, zones: 15, radio_rate: 300Mbit, nodes: {gateway: 8, scanner: 250, robot: 375}}
traffic:
  - {name: patches, senders: 1, origin: local, rate: 0.1, arrival: uniform, start: 1s, size: 4MiB, payload: random, priority: bulk, scope: zone, classes: [robot], skew: 1.0, threshold: all, retention: 40s}
expect: {violations: 0, max_bulk_delay: 4200ms, pending_after_drain: 0}
