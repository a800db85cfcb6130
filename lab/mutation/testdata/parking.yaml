# Robots without a stop guarantee are parked as they drive, and some are cut off at that moment.
duration: 40s
drain: 20s
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 1ms}
  robot:   {formats: [1], buffer: 64KiB, fsync: 10ms, rate: 10Mbit, latency: 10ms}
sites:
  - {count: 1, zones: 4, nodes: {gateway: 3, robot: 4}}
traffic:
  - {name: doors, operation: close_zone, senders: 2, rate: 2, hold: 200ms}
faults:
  - {at: 1s, for: 6s, every: 10s, action: park, select: {class: robot}}
  - {at: 1s, for: 4s, every: 10s, action: isolate, select: {class: robot, count: 2}}
expect: {violations: 0}
