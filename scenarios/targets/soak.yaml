# site.yaml for 30 minutes, with every fault action. The faults of gateways are 30 s apart, so the ledger keeps its quorum.
# Both windows of the trend have the same faults. Gateways restart rarely, since a restart would hide a leak.
seed: 2
duration: 30m
drain: 50s
history: 1m
audit_retention: 3m
trend: {start: 5m, window: 10m}
wan: {latency: 20ms, rate: 200Mbit, loss: 0.0005}
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 1ms}
  scanner: {formats: [1, 2], rate: 50Mbit, buffer: 1MiB, latency: 3ms, jitter: 2ms, loss: 0.001, fsync: 5ms}
  robot:   {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms, jitter: 5ms, loss: 0.01, fsync: 10ms}
sites:
  - {count: 1, zones: 15, radio_rate: 300Mbit, nodes: {gateway: 8, scanner: 250, robot: 375}}
traffic:
  - {name: closures, senders: 2, origin: local, rate: 68, arrival: poisson, size: 1KiB, payload: json, priority: safety, scope: zone, classes: [robot], skew: 1.0, threshold: all, retention: 40s}
  - {name: site_closures, senders: 1, origin: local, rate: 2, arrival: poisson, size: 1KiB, payload: json, priority: safety, scope: site, require: zone, classes: [robot], skew: 1.0, threshold: all, retention: 40s}
  - {name: updates, senders: 8, origin: local, rate: 74, arrival: poisson, size: [256B, 8KiB], payload: json, priority: normal, scope: zone, classes: [scanner, robot], skew: 1.0, threshold: "95%", retention: 40s}
  - {name: notices, senders: 2, origin: local, rate: 6, arrival: poisson, size: 1KiB, payload: json, priority: normal, scope: site, classes: [gateway, scanner, robot], threshold: "95%", retention: 40s}
  - {name: patches, senders: 1, origin: local, rate: 0.1, arrival: uniform, size: 4MiB, payload: random, priority: bulk, scope: zone, classes: [robot], skew: 1.0, threshold: all, retention: 40s}
faults:
  - {at: 2s, for: 18s, every: 20s, action: pause, select: {class: robot, fraction: 0.025}}
  - {at: 3s, for: 18s, every: 20s, action: throttle, rate: 256Kbit, select: {class: robot, fraction: 0.025}}
  - {at: 4s, for: 18s, every: 20s, action: pause, select: {class: scanner, fraction: 0.05}}
  - {at: 5s, for: 2s, every: 30s, action: kill, select: {class: robot, count: 2}}
  - {at: 9s, for: 2s, every: 30s, action: power_loss, select: {class: robot, count: 2}}
  - {at: 13s, for: 2s, every: 30s, action: power_loss, select: {class: scanner, count: 1}}
  - {at: 17s, for: 2s, every: 1m, action: wipe, select: {class: robot, count: 1}}
  - {at: 47s, for: 2s, every: 1m, action: rollback, select: {class: robot, count: 1}}
  - {at: 21s, for: 8s, every: 30s, action: disk_full, select: {class: robot, count: 2}}
  - {at: 25s, for: 50s, every: 1m, action: isolate, select: {class: robot, count: 3}}
  - {at: 27s, for: 20s, every: 30s, action: clock_skew, offset: -24h, select: {class: robot, count: 5}}
  - {at: 7s, for: 10s, every: 15s, action: move, select: {class: robot, fraction: 0.02}}
  - {at: 100s, every: 5m, action: remove, select: {class: scanner, count: 1}}
  - {at: 110s, for: 10s, every: 5m, action: partition_site, select: {site: 0}}
  - {at: 30s, for: 5s, every: 5m, action: pause, select: {class: gateway, count: 1}}
  - {at: 60s, for: 5s, every: 5m, action: isolate, select: {class: gateway, count: 1}}
  - {at: 90s, for: 8s, every: 5m, action: throttle, rate: 1Mbit, select: {class: gateway, count: 1}}
  - {at: 120s, for: 5s, every: 5m, action: disk_full, select: {class: gateway, count: 1}}
  - {at: 150s, for: 10s, every: 5m, action: clock_skew, offset: 24h, select: {hosts_sender: closures, count: 1}}
  - {at: 180s, for: 5s, every: 15m, action: kill, select: {hosts_sender: closures, count: 1}}
  - {at: 210s, for: 5s, every: 15m, action: rollback, select: {class: gateway, count: 1}}
  - {at: 480s, for: 5s, every: 15m, action: power_loss, select: {hosts_sender: closures, count: 1}}
  - {at: 510s, for: 5s, every: 15m, action: wipe, select: {class: gateway, count: 1}}
expect: {violations: 0, max_growth: 1.2, max_healthy_delay: 2500ms, pending_after_drain: 0, required_refusals: [expired]}
