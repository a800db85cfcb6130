# Robots are cut off, and still brake when the ledger suspends them.
duration: 40s
drain: 20s
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 1ms}
  robot:   {formats: [1], buffer: 64KiB, fsync: 10ms, rate: 10Mbit, latency: 10ms, stop_guarantee: {max_staleness: 2s, braking_time: 5s}}
sites:
  - {count: 1, zones: 4, nodes: {gateway: 3, robot: 4}}
traffic:
  - {name: doors, operation: close_zone, senders: 2, rate: 1, hold: 200ms}
faults:
  - {at: 1s, for: 14s, every: 20s, action: isolate, select: {class: robot, count: 1}}
expect: {violations: 0}
