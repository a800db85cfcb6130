# zones-no-faults.yaml with robots that drive, and a position feed that states a lookahead. A robot lists two zones on average.
# A message to a zone has twice the targets. The patches miss their limit: they need more than the radio has to spare.
seed: 2
duration: 60s
drain: 45s
wan: {latency: 20ms, rate: 200Mbit, loss: 0.0005}
positions: {ttl: 2s, lookahead: 3100ms, crossing_time: 10s}
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 1ms}
  scanner: {formats: [1, 2], rate: 50Mbit, buffer: 1MiB, latency: 3ms, jitter: 2ms, loss: 0.001, fsync: 5ms}
  robot:   {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms, jitter: 5ms, loss: 0.01, fsync: 10ms, stop_guarantee: {max_staleness: 2s, braking_time: 1s}}
sites:
  - {count: 1, zones: 15, radio_rate: 300Mbit, nodes: {gateway: 8, scanner: 250, robot: 375}}
traffic:
  - {name: doors, operation: close_zone, senders: 3, origin: local, rate: 70, arrival: poisson, skew: 1.0, hold: 100ms}
  - {name: updates, senders: 8, origin: local, rate: 74, arrival: poisson, size: [256B, 8KiB], payload: json, priority: normal, scope: zone, classes: [scanner, robot], skew: 1.0, threshold: "95%", retention: 40s}
  - {name: notices, senders: 2, origin: local, rate: 6, arrival: poisson, size: 1KiB, payload: json, priority: normal, scope: site, classes: [gateway, scanner, robot], threshold: "95%", retention: 40s}
  - {name: patches, senders: 1, origin: local, rate: 0.1, arrival: uniform, size: 4MiB, payload: random, priority: bulk, scope: zone, classes: [robot], skew: 1.0, threshold: all, retention: 40s}
expect: {violations: 0, clearance_p50: 50ms, clearance_p99: 80ms, max_healthy_delay: 2s, max_bulk_delay: 15s, max_robot_amplification: 1.25, pending_after_drain: 0}
