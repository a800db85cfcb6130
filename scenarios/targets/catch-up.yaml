# The busiest zone of soak.yaml by itself. Its robots return, one at a time, with up to a full retention of backlog.
seed: 2
duration: 120s
drain: 50s
wan: {latency: 20ms, rate: 200Mbit, loss: 0.0005}
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 1ms}
  robot:   {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms, jitter: 5ms, loss: 0.01, fsync: 10ms}
sites:
  - {count: 1, zones: 1, radio_rate: 300Mbit, nodes: {gateway: 8, robot: 25}}
traffic:
  - {name: closures, senders: 2, origin: local, rate: 20.5, arrival: poisson, size: 1KiB, payload: json, priority: safety, scope: zone, classes: [robot], threshold: all, retention: 40s}
  - {name: site_closures, senders: 1, origin: local, rate: 2, arrival: poisson, size: 1KiB, payload: json, priority: safety, scope: site, require: zone, classes: [robot], threshold: all, retention: 40s}
  - {name: updates, senders: 8, origin: local, rate: 22.3, arrival: poisson, size: [256B, 8KiB], payload: json, priority: normal, scope: zone, classes: [robot], threshold: "95%", retention: 40s}
  - {name: notices, senders: 2, origin: local, rate: 6, arrival: poisson, size: 1KiB, payload: json, priority: normal, scope: site, classes: [gateway, robot], threshold: "95%", retention: 40s}
  - {name: patches, senders: 1, origin: local, rate: 0.03, arrival: uniform, size: 4MiB, payload: random, priority: bulk, scope: zone, classes: [robot], threshold: all, retention: 40s}
faults:
  - {at: 5s, for: 50s, every: 60s, action: isolate, select: {class: robot, count: 3}}
  - {at: 42s, for: 2s, every: 60s, action: wipe, select: {class: robot, count: 2}}
  - {at: 47s, for: 18s, every: 100s, action: throttle, rate: 256Kbit, select: {class: robot, count: 3}}
  - {at: 55s, for: 18s, every: 100s, action: pause, select: {class: robot, count: 3}}
  - {at: 74s, for: 8s, every: 100s, action: disk_full, select: {class: robot, count: 3}}
  - {at: 88s, for: 2s, every: 100s, action: rollback, select: {class: robot, count: 2}}
expect: {violations: 0, max_healthy_delay: 2500ms, pending_after_drain: 0}
