# One 4 MiB patch to 60 sites with uplinks of 20 Mbit/s. Simulate it with --tick 1ms.
seed: 501
duration: 8s
drain: 120s
wan: {latency: 20ms, rate: 20Mbit, loss: 0.0005}
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 1ms}
  robot:   {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms, jitter: 5ms, loss: 0.01, fsync: 10ms, stop_guarantee: {max_staleness: 2s, braking_time: 1s}}
sites:
  - {count: 60, zones: 1, radio_rate: 300Mbit, nodes: {gateway: 3, robot: 2}}
traffic:
  - {name: patches, senders: 1, origin: remote, rate: 0.05, arrival: uniform, start: 3s, stop: 5s, size: 4MiB, priority: bulk, scope: fleet, classes: [robot], retention: 100s}
  - {name: remote_closures, senders: 1, origin: remote, rate: 5, size: 1KiB, payload: json, priority: safety, scope: zone, classes: [robot], retention: 100s}
expect: {violations: 0, max_bulk_delay: 12s}
