# cold-start.yaml with an old disk. Unlike an empty one, it counts in a cold start, so only waiting for every voter keeps the entries.
# Its faults are 1 s later, because a rollback in the first 3 s restores an empty disk.
duration: 7s
drain: 30s
wan: {latency: 2ms, rate: 200Mbit}
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 1ms}
  robot:   {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms, jitter: 5ms, loss: 0.01, fsync: 10ms}
sites:
  - {count: 3, zones: 1, nodes: {gateway: 1, robot: 1}}
traffic:
  - {name: closures, senders: 3, origin: local, rate: 20, arrival: uniform, size: 1KiB, payload: json, priority: safety, scope: site, classes: [robot], threshold: all, retention: 60s, stop: 4s}
faults:
  - {at: 2s, for: 3s, action: kill, select: {class: gateway, site: 2}}
  - {at: 4s, for: 1s, action: rollback, select: {class: gateway, site: 1}}
  - {at: 4s, for: 9s, action: kill, select: {class: gateway, site: 0}}
expect: {violations: 0, pending_after_drain: 0}
