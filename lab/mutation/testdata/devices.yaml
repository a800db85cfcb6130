# Robots with slow disks that lose power, are paused during transfers, and get messages in a format that they lack.
duration: 10s
drain: 20s
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 1ms}
  scanner: {formats: [1, 2], rate: 50Mbit, buffer: 1MiB, latency: 3ms, jitter: 2ms, loss: 0.001, fsync: 5ms}
  robot:   {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms, jitter: 5ms, loss: 0.01, fsync: 60ms}
sites:
  - {count: 1, zones: 2, nodes: {gateway: 3, scanner: 2, robot: 8}}
traffic:
  - {name: closures, senders: 1, origin: local, rate: 4, arrival: poisson, size: 1KiB, payload: json, priority: safety, scope: site, require: zone, classes: [robot], threshold: all, retention: 25s}
  - {name: notices, senders: 1, origin: local, rate: 20, arrival: burst, burst_size: 4, size: 256B, payload: json, priority: normal, scope: site, classes: [scanner, robot], threshold: all, retention: 25s}
  - {name: catalogs, share_senders_with: notices, origin: local, rate: 2, arrival: uniform, size: 1KiB, payload: json, priority: normal, scope: site, classes: [scanner, robot], min_format: 2, threshold: all, retention: 25s}
  - {name: maps, senders: 1, origin: local, rate: 1, arrival: uniform, size: 512KiB, payload: random, priority: normal, scope: site, classes: [robot], threshold: all, retention: 25s}
faults:
  - {at: 1s, for: 300ms, every: 1100ms, action: power_loss, select: {class: robot, count: 1}}
  - {at: 3500ms, for: 400ms, every: 700ms, action: pause, select: {class: robot, count: 1}}
expect: {violations: 0, pending_after_drain: 0, required_refusals: [version]}
