# lossy-relay-failure.yaml with 5% loss.
seed: 1
duration: 30s
drain: 30s
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 3ms}
  robot: {formats: [1], rate: 5Mbit, buffer: 64KiB, latency: 10ms, jitter: 10ms, loss: 0.05, fsync: 20ms}
sites:
  - {count: 1, zones: 1, radio_rate: 100Mbit, nodes: {gateway: 3, robot: 12}}
traffic:
  - {name: closures, senders: 5, origin: local, rate: 80, arrival: poisson, size: 1KiB, payload: random, priority: safety, scope: site, classes: [robot], threshold: all, retention: 100s}
  - {name: bursts, senders: 3, origin: local, rate: 8, arrival: burst, burst_size: 40, size: [548B, 6KiB], payload: random, priority: normal, scope: site, classes: [robot], threshold: all, retention: 100s}
  - {name: maps, senders: 2, origin: local, rate: 1, arrival: uniform, size: 260KB, payload: random, priority: bulk, scope: site, classes: [robot], threshold: all, retention: 100s}
faults:
  - {at: 5100ms, for: 2s, every: 5s, action: kill, select: {hosts_sender: closures, count: 1}}
