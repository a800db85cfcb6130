# peer-patch.yaml, reduced to 5 devices, 2 s and one small patch.
seed: 1
duration: 2s
drain: 20s
wan: {latency: 20ms, rate: 1Gbit, loss: 0}
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 0s}
  scanner: {formats: [1, 2], rate: 50Mbit, buffer: 256KiB, latency: 3ms}
  robot:   {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms}
sites:
  - {count: 1, zones: 1, nodes: {gateway: 1, scanner: 2, robot: 3}}
traffic:
  - {name: closures, rate: 20, arrival: uniform, size: 1KiB, priority: safety, scope: site, classes: [scanner, robot]}
  - {name: patches, rate: 0.1, arrival: uniform, size: 512KiB, priority: bulk, scope: site, classes: [robot]}
expect: {violations: 0, pending_after_drain: 0}
