# A whole site with one gateway loses power, so its robots register only after the gateway has waited 2 s for other voters.
seed: 1
duration: 10s
drain: 10s
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 1ms}
  robot:   {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms, jitter: 5ms, loss: 0.01, fsync: 10ms, stop_guarantee: {max_staleness: 3s, braking_time: 1s}}
sites:
  - {count: 1, zones: 2, nodes: {gateway: 1, robot: 4}}
traffic:
  - {name: doors, operation: close_zone, senders: 4, rate: 5, arrival: uniform, hold: 4s, start: 6100ms}
faults:
  - {at: 1s, for: 3s, action: power_loss, select: {class: gateway, count: 1}}
  - {at: 1s, for: 3s, action: power_loss, select: {class: robot, count: 4}}
