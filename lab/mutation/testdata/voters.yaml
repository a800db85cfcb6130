# One voter misses entries. Then the leader is cut off, and a voter loses its disk. With seeds that
# choose three different gateways, only the leader has those entries, and the others must wait for it.
duration: 6s
drain: 20s
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 1ms}
  robot:   {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms, jitter: 5ms, loss: 0.01, fsync: 10ms}
sites:
  - {count: 1, zones: 1, nodes: {gateway: 3, robot: 2}}
traffic:
  - {name: closures, senders: 1, origin: local, rate: 10, arrival: uniform, size: 1KiB, payload: json, priority: safety, scope: site, classes: [robot], threshold: all, retention: 60s}
faults:
  - {at: 1s, for: 2100ms, action: isolate, select: {class: gateway, count: 1}}
  - {at: 2900ms, for: 8s, action: isolate, select: {hosts_sender: closures, count: 1}}
  - {at: 3s, for: 100ms, action: wipe, select: {class: gateway, count: 1}}
expect: {violations: 0, pending_after_drain: 0}
