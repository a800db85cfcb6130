# catch-up.yaml, in which a third of the robots return from a throttle every 22 s.
seed: 2
duration: 70s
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
  - {at: 3s, for: 18s, every: 22s, action: throttle, rate: 256Kbit, select: {class: robot, fraction: 0.3}}
