# Doors close zones while robots with a stop guarantee have just been cut off, and still drive.
duration: 40s
drain: 20s
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 1ms}
  robot:   {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms, jitter: 5ms, loss: 0.01, fsync: 10ms, stop_guarantee: {max_staleness: 2s, braking_time: 1s}}
sites:
  - {count: 1, zones: 8, nodes: {gateway: 3, robot: 8}}
traffic:
  - {name: doors, operation: close_zone, senders: 2, rate: 2, hold: 3s}
faults:
  - {at: 1s, for: 5s, every: 7s, action: isolate, select: {class: robot, count: 8}}
expect: {violations: 0}
