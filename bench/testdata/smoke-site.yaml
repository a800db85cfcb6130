# site.yaml, reduced to 7 nodes, 2 s and one small patch.
seed: 1
duration: 2s
drain: 30s
wan: {latency: 20ms, rate: 1Gbit, loss: 0}
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 1ms}
  scanner: {formats: [1, 2], rate: 50Mbit, buffer: 1MiB, latency: 3ms, jitter: 2ms, loss: 0.001, fsync: 5ms}
  robot:   {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms, jitter: 5ms, loss: 0.01, fsync: 10ms}
sites:
  - {count: 1, zones: 2, radio_rate: 30Mbit, nodes: {gateway: 1, scanner: 2, robot: 4}}
traffic:
  - {name: closures, rate: 20, arrival: uniform, size: 1KiB, priority: safety, scope: zone, classes: [robot]}
  - {name: site_closures, rate: 2, arrival: uniform, size: 1KiB, priority: safety, scope: site, require: zone, classes: [robot]}
  - {name: notices, rate: 5, arrival: uniform, size: [256B, 8KiB], priority: normal, scope: site, classes: [gateway, scanner, robot]}
  - {name: patches, rate: 0.1, arrival: uniform, size: 256KiB, priority: bulk, scope: zone, classes: [robot]}
faults:
  - {at: 1s, for: 1s, action: pause, select: {class: robot, count: 1}}
  - {at: 1s, for: 1s, action: throttle, rate: 256Kbit, select: {class: scanner, count: 1}}
expect: {violations: 0, pending_after_drain: 0}
