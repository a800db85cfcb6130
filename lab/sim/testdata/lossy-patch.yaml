# Closures share their sender with patches of 4 MiB, at 4% loss and without any fault.
seed: 1
duration: 24s
drain: 35s
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 1ms}
  robot:   {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms, jitter: 5ms, loss: 0.04, fsync: 10ms}
sites:
  - {count: 1, zones: 4, radio_rate: 300Mbit, nodes: {gateway: 3, robot: 48}}
traffic:
  - {name: closures, senders: 1, origin: local, rate: 12, arrival: poisson, size: 1KiB, payload: json, priority: safety, scope: zone, classes: [robot], threshold: all, retention: 30s}
  - {name: patches, share_senders_with: closures, origin: local, rate: 0.125, arrival: uniform, size: 4MiB, payload: random, priority: bulk, scope: zone, classes: [robot], threshold: all, retention: 30s}
