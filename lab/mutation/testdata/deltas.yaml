# Versions of two maps, from a local and a remote sender, while robots, relays and gateways fail.
seed: 1
duration: 14s
drain: 60s
wan: {latency: 20ms, rate: 20Mbit, loss: 0.0005}
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 1ms}
  scanner: {formats: [1, 2], rate: 50Mbit, buffer: 1MiB, latency: 3ms, jitter: 2ms, loss: 0.001, fsync: 5ms, relay: true}
  robot:   {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms, jitter: 5ms, loss: 0.01, fsync: 10ms}
sites:
  - {count: 2, zones: 1, nodes: {gateway: 3, scanner: 1, robot: 4}}
traffic:
  - {name: maps, senders: 2, origin: remote, rate: 2, size: [400KiB, 480KiB], payload: versions, priority: bulk, scope: fleet, classes: [robot, scanner], retention: 60s}
faults:
  - {at: 2s, for: 500ms, every: 1700ms, action: power_loss, select: {class: robot, count: 1}}
  - {at: 3s, for: 500ms, every: 4100ms, action: wipe, select: {class: robot, count: 1}}
  - {at: 4s, for: 500ms, every: 4300ms, action: rollback, select: {class: robot, count: 1}}
  - {at: 5s, for: 1s, every: 3900ms, action: disk_full, select: {class: robot, count: 1}}
  - {at: 3500ms, for: 1s, every: 6s, action: power_loss, select: {class: gateway, count: 1}}
expect: {violations: 0, pending_after_drain: 0}
