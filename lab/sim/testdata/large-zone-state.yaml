# Closures with payloads make a state of 20 KB, for which a robot's link needs 160 ms. Only deltas keep
# a clearance faster than that. The repairs close mostly the first zones, and the doors any.
duration: 24s
drain: 20s
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 1ms}
  robot:   {formats: [1], rate: 1Mbit, buffer: 64KiB, latency: 10ms, fsync: 10ms}
sites:
  - {count: 1, zones: 20, nodes: {gateway: 3, robot: 20}}
traffic:
  - {name: repairs, operation: close_zone, senders: 60, rate: 20, arrival: uniform, skew: 2, size: 50B, stop: 18s, hold: 25s}
  - {name: doors, operation: close_zone, rate: 5, arrival: uniform, start: 18s}
expect: {violations: 0, clearance_p99: 150ms}
