# patches-beside-doors.yaml with the retention and the throttles of scenarios/targets/zones-lookahead-faults.yaml.
seed: 1
duration: 42s
drain: 45s
positions: {ttl: 2s, lookahead: 3100ms, crossing_time: 10s}
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 1ms}
  scanner: {formats: [1, 2], rate: 50Mbit, buffer: 1MiB, latency: 3ms, jitter: 2ms, loss: 0.001, fsync: 5ms}
  robot:   {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms, jitter: 5ms, loss: 0.01, fsync: 10ms, stop_guarantee: {max_staleness: 2s, braking_time: 1s}}
sites:
  - {count: 1, zones: 15, radio_rate: 60Mbit, nodes: {gateway: 3, scanner: 50, robot: 75}}
traffic:
  - {name: doors, operation: close_zone, senders: 3, origin: local, rate: 70, arrival: poisson, skew: 1.0, hold: 100ms}
  - {name: updates, senders: 8, origin: local, rate: 74, arrival: poisson, size: [256B, 8KiB], payload: json, priority: normal, scope: zone, classes: [scanner, robot], skew: 1.0, threshold: "95%", retention: 40s}
  - {name: notices, senders: 2, origin: local, rate: 6, arrival: poisson, size: 1KiB, payload: json, priority: normal, scope: site, classes: [gateway, scanner, robot], threshold: "95%", retention: 40s}
  - {name: patches, senders: 1, origin: local, rate: 0.1, arrival: uniform, size: 4MiB, payload: random, priority: bulk, scope: zone, classes: [robot], skew: 1.0, threshold: all, retention: 40s}
faults:
  - {at: 3s, for: 18s, every: 20s, action: throttle, rate: 256Kbit, select: {class: robot, fraction: 0.1}}
