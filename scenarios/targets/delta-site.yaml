# Three changes of 2% of a 4 MiB map to 375 robots on one radio, beside closures. The report has their delay under traffic.changes.
# The first version is whole and takes about 50 s. Without the entry "changes", the file gives the closure p99 to compare with.
seed: 601
duration: 70s
drain: 60s
wan: {latency: 20ms, rate: 200Mbit, loss: 0.0005}
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 1ms}
  robot:   {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms, jitter: 5ms, loss: 0.01, fsync: 10ms}
sites:
  - {count: 1, zones: 15, radio_rate: 300Mbit, nodes: {gateway: 8, robot: 375}}
traffic:
  - {name: first, senders: 1, rate: 0.01, arrival: uniform, start: 1s, stop: 2s, size: 4MiB, payload: versions, priority: bulk, scope: site, classes: [robot], retention: 120s}
  - {name: changes, share_senders_with: first, rate: 0.25, arrival: uniform, start: 58s, size: 4MiB, payload: versions, priority: bulk, scope: site, classes: [robot], retention: 60s}
  - {name: closures, senders: 2, rate: 68, start: 58s, size: 1KiB, payload: json, priority: safety, scope: zone, classes: [robot], skew: 1.0, retention: 40s}
expect: {violations: 0, pending_after_drain: 0}
