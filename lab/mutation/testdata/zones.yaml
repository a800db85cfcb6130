# Zones are closed and reopened while robots with a stop guarantee are cut off, wiped and moved.
duration: 20s
drain: 20s
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 1ms}
  robot:   {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms, jitter: 5ms, loss: 0.01, fsync: 10ms, stop_guarantee: {max_staleness: 2s, braking_time: 1s}}
sites:
  - {count: 1, zones: 4, nodes: {gateway: 3, robot: 8}}
traffic:
  - {name: doors, operation: close_zone, senders: 2, rate: 2, hold: 200ms}
  - {name: repairs, operation: close_zone, rate: 0.1, arrival: uniform, size: 200B, hold: 9s}
faults:
  - {at: 1s, for: 9s, every: 10s, action: isolate, select: {class: robot, count: 3}}
  - {at: 2s, for: 200ms, every: 1s, action: wipe, select: {class: robot, count: 1}}
  - {at: 1s, for: 1s, every: 4s, action: move, select: {class: robot, count: 1}}
expect: {violations: 0, clearance_p99: 6s}
