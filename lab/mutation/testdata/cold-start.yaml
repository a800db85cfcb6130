# One voter misses entries. Of the two that have them, one loses its disk and the other returns late.
duration: 6s
drain: 30s
wan: {latency: 2ms, rate: 200Mbit}
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 1ms}
  robot:   {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms, jitter: 5ms, loss: 0.01, fsync: 10ms}
sites:
  - {count: 3, zones: 1, nodes: {gateway: 1, robot: 1}}
traffic:
  - {name: closures, senders: 3, origin: local, rate: 20, arrival: uniform, size: 1KiB, payload: json, priority: safety, scope: site, classes: [robot], threshold: all, retention: 60s, stop: 3s}
faults:
  - {at: 1s, for: 3s, action: kill, select: {class: gateway, site: 2}}
  - {at: 3s, for: 1s, action: wipe, select: {class: gateway, site: 1}}
  - {at: 3s, for: 9s, action: kill, select: {class: gateway, site: 0}}
expect: {violations: 0, pending_after_drain: 0}
