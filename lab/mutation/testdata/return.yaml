# Suspended robots return with slow disks, while zones are cleared without them all the time.
duration: 20s
drain: 20s
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 1ms}
  robot:   {formats: [1], buffer: 64KiB, fsync: 150ms, rate: 1Mbit, latency: 20ms, stop_guarantee: {max_staleness: 2s, braking_time: 100ms}}
sites:
  - {count: 1, zones: 12, nodes: {gateway: 3, robot: 12}}
traffic:
  - {name: doors, operation: close_zone, senders: 2, rate: 12, hold: 400ms}
faults:
  - {at: 1s, for: 6500ms, action: isolate, select: {class: robot}}
expect: {violations: 0}
