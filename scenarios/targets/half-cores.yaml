# One site that is offered 150 broadcasts/s for 10 s beside closures. Run it on half of the cores that this needs.
seed: 8
duration: 22s
drain: 20s
wan: {latency: 20ms, rate: 200Mbit, loss: 0.0005}
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 1ms}
  scanner: {formats: [1, 2], rate: 50Mbit, buffer: 1MiB, latency: 3ms, jitter: 2ms, loss: 0.001, fsync: 5ms}
  robot:   {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms, jitter: 5ms, loss: 0.01, fsync: 10ms}
sites:
  - {count: 1, zones: 15, nodes: {gateway: 8, scanner: 250, robot: 375}}
traffic:
  - {name: closures, senders: 2, origin: local, rate: 20, arrival: poisson, size: 1KiB, payload: json, priority: safety, scope: zone, classes: [robot], skew: 1.0, threshold: all, retention: 40s}
  - {name: notices, senders: 6, origin: local, rate: 150, start: 7s, stop: 15s, arrival: poisson, size: 1KiB, payload: random, priority: normal, scope: site, classes: [gateway, scanner, robot], threshold: "90%", retention: 40s}
expect: {violations: 0, pending_after_drain: 0}
