# voters.yaml with an old disk. Unlike an empty one, it talks to voters that have no leader, so only its new Raft ID keeps it from voting.
# Its faults are 1 s later, because a rollback in the first 3 s restores an empty disk.
duration: 7s
drain: 20s
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 1ms}
  robot:   {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms, jitter: 5ms, loss: 0.01, fsync: 10ms}
sites:
  - {count: 1, zones: 1, nodes: {gateway: 3, robot: 2}}
traffic:
  - {name: closures, senders: 1, origin: local, rate: 10, arrival: uniform, size: 1KiB, payload: json, priority: safety, scope: site, classes: [robot], threshold: all, retention: 60s}
faults:
  - {at: 2s, for: 2100ms, action: isolate, select: {class: gateway, count: 1}}
  - {at: 3900ms, for: 8s, action: isolate, select: {hosts_sender: closures, count: 1}}
  - {at: 4s, for: 100ms, action: rollback, select: {class: gateway, count: 1}}
expect: {violations: 0, pending_after_drain: 0}
