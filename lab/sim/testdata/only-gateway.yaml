# The only gateway of a site pauses just after a burst of images, which its scanners then fetch over a shared WAN.
seed: 1
duration: 10s
drain: 30s
wan: {latency: 12ms, rate: 20Mbit, loss: 0.0005}
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 5ms}
  scanner: {formats: [1, 2], rate: 50Mbit, buffer: 1MiB, latency: 3ms, jitter: 2ms, loss: 0.01, fsync: 5ms}
  robot:   {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms, jitter: 5ms, loss: 0.01, fsync: 10ms}
sites:
  - {count: 1, zones: 1, nodes: {gateway: 1, robot: 1, scanner: 3}}
  - {count: 2, zones: 1, nodes: {gateway: 3, robot: 1, scanner: 3}}
traffic:
  - {name: images, senders: 3, origin: local, rate: 1, arrival: burst, burst_size: 6, size: 512KiB, payload: random, priority: bulk, scope: site, classes: [scanner], threshold: all, retention: 30s, start: 4s, stop: 5s}
faults:
  - {at: 4300ms, for: 5s, action: pause, select: {class: gateway, count: 1, site: 0}}
