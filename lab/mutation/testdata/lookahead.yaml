# Robots drive on while the position feed has lost them, and are then cut off.
duration: 40s
drain: 20s
positions: {ttl: 1s, lookahead: 3100ms, crossing_time: 4s}
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 1ms}
  robot:   {formats: [1], buffer: 64KiB, fsync: 10ms, rate: 10Mbit, latency: 10ms, stop_guarantee: {max_staleness: 2s, braking_time: 1s}}
sites:
  - {count: 1, zones: 12, nodes: {gateway: 3, robot: 12}}
traffic:
  - {name: doors, operation: close_zone, senders: 2, rate: 3, hold: 200ms}
faults:
  - {at: 1s, for: 36s, action: lose_position, select: {class: robot, count: 5}}
  - {at: 2s, for: 2s, every: 3s, action: isolate, select: {class: robot, count: 1}}
expect: {violations: 0}
