# Closures and updates share the robots' links with patches of another sender, at 10% loss and without any fault.
seed: 1
duration: 20s
drain: 40s
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 1ms}
  robot:   {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms, jitter: 5ms, loss: 0.1, fsync: 10ms}
sites:
  - {count: 1, zones: 1, radio_rate: 300Mbit, nodes: {gateway: 3, robot: 8}}
traffic:
  - {name: closures, senders: 2, origin: local, rate: 20, arrival: poisson, size: 1KiB, payload: json, priority: safety, scope: zone, classes: [robot], threshold: all, retention: 40s}
  - {name: updates, senders: 4, origin: local, rate: 20, arrival: poisson, size: [256B, 8KiB], payload: random, priority: normal, scope: zone, classes: [robot], threshold: all, retention: 40s}
  - {name: patches, senders: 1, origin: local, rate: 0.125, arrival: uniform, size: 2MiB, payload: random, priority: bulk, scope: zone, classes: [robot], threshold: all, retention: 40s}
