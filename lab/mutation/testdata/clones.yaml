# A copy of a robot with a long lease runs beside the original, which is then paused. Later one starts while that is paused.
duration: 70s
drain: 40s
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 1ms}
  robot:   {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms, jitter: 5ms, fsync: 10ms, stop_guarantee: {max_staleness: 10s, braking_time: 1s}}
sites:
  - {count: 1, zones: 1, nodes: {gateway: 3, robot: 1}}
traffic:
  - {name: doors, operation: close_zone, rate: 0.25, arrival: uniform, hold: 200ms}
faults:
  - {at: 2s, for: 22s, action: clone, select: {class: robot, count: 1}}
  - {at: 14s, for: 11s, action: pause, select: {class: robot, count: 1}}
  - {at: 55s, for: 15s, action: pause, select: {class: robot, count: 1}}
  - {at: 55s, for: 14s, action: clone, select: {class: robot, count: 1}}
expect: {violations: 0}
