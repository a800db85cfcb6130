# two-paused-gateways.yaml in which both gateways serve robots. The first gateway is a dedicated voter.
seed: 1
duration: 14s
drain: 10s
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 1ms}
  robot:   {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms, jitter: 5ms, loss: 0.01, fsync: 10ms}
sites:
  - {count: 1, zones: 2, radio_rate: 300Mbit, nodes: {gateway: 6, robot: 40}}
traffic:
  - {name: closures, senders: 2, origin: local, rate: 20, arrival: poisson, size: 1KiB, payload: json, priority: safety, scope: zone, classes: [robot], threshold: all, retention: 40s}
  - {name: updates, senders: 4, origin: local, rate: 30, arrival: poisson, size: [256B, 8KiB], payload: random, priority: normal, scope: zone, classes: [robot], threshold: all, retention: 40s}
faults:
  - {at: 5s, for: 6s, action: pause, select: {class: gateway, count: 2, skip_first: 1}}
