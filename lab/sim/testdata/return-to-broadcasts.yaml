# Robots return from a pause of 20 s, while every device gets 150 broadcasts a second.
seed: 1
duration: 28s
drain: 15s
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 1ms}
  robot:   {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms, jitter: 5ms, loss: 0.01, fsync: 10ms}
sites:
  - {count: 1, zones: 1, nodes: {gateway: 3, robot: 20}}
traffic:
  - {name: notices, senders: 6, origin: local, rate: 150, arrival: poisson, size: 1KiB, payload: random, priority: normal, scope: site, classes: [robot], threshold: "90%", retention: 35s}
faults:
  - {at: 1s, for: 20s, action: pause, select: {class: robot, count: 18}}
