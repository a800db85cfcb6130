# Two changes of 2% of a 4 MiB map to 60 sites with uplinks of 20 Mbit/s, beside remote closures. Simulate it with --tick 1ms.
# The report has their delay under traffic.changes. Without that entry, the file gives the closure p99 to compare with.
seed: 602
duration: 14s
drain: 60s
wan: {latency: 20ms, rate: 20Mbit, loss: 0.0005}
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 1ms}
  robot:   {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms, jitter: 5ms, loss: 0.01, fsync: 10ms}
sites:
  - {count: 60, zones: 1, radio_rate: 300Mbit, nodes: {gateway: 3, robot: 2}}
traffic:
  - {name: first, senders: 1, origin: remote, rate: 0.01, arrival: uniform, start: 1s, stop: 2s, size: 4MiB, payload: versions, priority: bulk, scope: fleet, classes: [robot], retention: 60s}
  - {name: changes, share_senders_with: first, origin: remote, rate: 0.33, arrival: uniform, start: 8s, size: 4MiB, payload: versions, priority: bulk, scope: fleet, classes: [robot], retention: 60s}
  - {name: closures, senders: 1, origin: remote, rate: 50, start: 8s, size: 1KiB, payload: json, priority: safety, scope: zone, classes: [robot], retention: 60s}
expect: {violations: 0, max_bulk_delay: 10s, pending_after_drain: 0}
