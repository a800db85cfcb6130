# Four seconds of kestrel.yaml for the simulator, in which all 14,800 scanners are relays too.
# It misses closure_p99, which is why scanners are not relays by default: see journal/measurements/scale.md.
seed: 7
duration: 4s
drain: 20s
wan: {latency: 20ms, rate: 200Mbit, loss: 0.0005}
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 1ms}
  scanner: {formats: [1, 2], rate: 50Mbit, buffer: 1MiB, latency: 3ms, jitter: 2ms, loss: 0.001, fsync: 5ms, relay: true}
  robot:   {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms, jitter: 5ms, loss: 0.01, fsync: 10ms}
sites:
  - {count: 5, zones: 36, radio_rate: 900Mbit, nodes: {gateway: 12, scanner: 588, robot: 900}}
  - {count: 35, zones: 17, radio_rate: 350Mbit, nodes: {gateway: 8, scanner: 272, robot: 420}}
  - {count: 20, zones: 7, radio_rate: 160Mbit, nodes: {gateway: 3, scanner: 117, robot: 180}}
traffic:
  - {name: closures, senders: 60, origin: local, rate: 55, arrival: poisson, size: 1KiB, payload: json, priority: safety, scope: zone, classes: [robot], skew: 1.0, threshold: all, retention: 60s}
  - {name: site_closures, senders: 60, origin: local, rate: 10, arrival: poisson, size: 1KiB, payload: json, priority: safety, scope: site, require: zone, classes: [robot], skew: 1.0, threshold: all, retention: 60s}
  - {name: remote_closures, senders: 3, origin: remote, rate: 5, arrival: poisson, size: 1KiB, payload: json, priority: safety, scope: zone, classes: [robot], skew: 1.0, threshold: all, retention: 60s}
  - {name: updates, senders: 240, origin: local, rate: 62, arrival: poisson, size: [256B, 8KiB], payload: json, priority: normal, scope: zone, classes: [scanner, robot], skew: 1.0, threshold: "95%", retention: 60s}
  - {name: site_notices, senders: 60, origin: local, rate: 11, arrival: poisson, size: [512B, 4KiB], payload: json, priority: normal, scope: site, classes: [gateway, scanner, robot], skew: 1.0, threshold: "95%", retention: 60s}
  - {name: fleet_notices, senders: 4, origin: remote, rate: 6.5, arrival: poisson, size: 1KiB, payload: json, priority: normal, scope: fleet, classes: [gateway, scanner, robot], threshold: "95%", retention: 60s}
  - {name: patches, senders: 6, origin: remote, rate: 0.5, arrival: poisson, size: 4MiB, payload: random, priority: bulk, scope: zone, classes: [robot], skew: 1.0, threshold: all, retention: 60s}
faults:
  - {at: 1s, for: 2s, action: pause, select: {class: robot, fraction: 0.025}}
  - {at: 1s, for: 2s, action: throttle, rate: 256Kbit, select: {class: robot, fraction: 0.025}}
  - {at: 2s, for: 2s, action: pause, select: {class: scanner, fraction: 0.05}}
  - {at: 2s, action: move, select: {class: robot, fraction: 0.03}}
expect: {violations: 0, closure_p99: 250ms, max_healthy_delay: 2500ms, max_bulk_delay: 30s, max_robot_amplification: 1.25, pending_after_drain: 0}
