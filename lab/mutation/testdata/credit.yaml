# Robots whose path holds more than their buffer, so that only credit limits a transfer.
duration: 5s
drain: 30s
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 1ms}
  robot:   {formats: [1], rate: 20Mbit, buffer: 64KiB, latency: 30ms, fsync: 10ms}
sites:
  - {count: 1, zones: 1, nodes: {gateway: 3, robot: 4}}
traffic:
  - {name: maps, senders: 1, origin: local, rate: 1, arrival: uniform, size: 512KiB, payload: random, priority: normal, scope: site, classes: [robot], threshold: all, retention: 25s}
faults:
  - {at: 3s, for: 400ms, every: 700ms, action: pause, select: {class: robot, count: 2}}
expect: {violations: 0, pending_after_drain: 0}
