# 200 zones, of which about 110 are closed with a payload of 200 bytes, and no fault.
seed: 508
duration: 40s
drain: 40s
wan: {latency: 20ms, rate: 200Mbit, loss: 0.0005}
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 1ms}
  scanner: {formats: [1, 2], rate: 50Mbit, buffer: 1MiB, latency: 3ms, jitter: 2ms, loss: 0.001, fsync: 5ms}
  robot:   {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms, jitter: 5ms, loss: 0.01, fsync: 10ms, stop_guarantee: {max_staleness: 2s, braking_time: 1s}}
sites:
  - {count: 1, zones: 200, radio_rate: 300Mbit, nodes: {gateway: 3, robot: 375}}
traffic:
  - {name: doors, operation: close_zone, senders: 20, origin: local, rate: 6, size: 200B, hold: 25s}
  - {name: closures, senders: 1, origin: local, rate: 5, size: 1KiB, payload: json, priority: safety, scope: zone, classes: [robot], retention: 60s}
expect: {violations: 0, clearance_p99: 350ms}
