# peer-patch.yaml with the sync times of site.yaml. With $TMPDIR on tmpfs, no node waits for the disk of another.
seed: 9
duration: 15s
drain: 35s
wan: {latency: 20ms, rate: 1Gbit, loss: 0}
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 0s, fsync: 1ms}
  scanner: {formats: [1, 2], rate: 50Mbit, buffer: 256KiB, latency: 3ms, fsync: 5ms}
  robot:   {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms, fsync: 10ms}
sites:
  - {count: 1, zones: 1, nodes: {gateway: 8, scanner: 250, robot: 375}}
traffic:
  - {name: closures, senders: 1, origin: local, rate: 20, arrival: uniform, size: 1KiB, payload: random, priority: safety, scope: site, classes: [scanner, robot], threshold: all, retention: 30s}
  - {name: patches, senders: 1, origin: local, rate: 0.1, arrival: uniform, size: 4MiB, payload: random, priority: bulk, scope: site, classes: [robot], threshold: all, retention: 30s}
expect: {violations: 0, max_bulk_delay: 8500ms, pending_after_drain: 0}
