# Most relays lose every path to the gateways, for good. Only gossip finds their paths through the others.
duration: 8s
drain: 15s
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us}
  scanner: {formats: [1, 2], rate: 50Mbit, buffer: 1MiB, latency: 3ms, jitter: 2ms, loss: 0.01, relay: true}
  robot:   {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms, jitter: 5ms, loss: 0.01}
sites:
  - {count: 1, zones: 2, nodes: {gateway: 3, scanner: 20, robot: 10}}
traffic:
  - {name: closures, senders: 2, origin: local, rate: 4, arrival: poisson, size: 1KiB, payload: json, priority: safety, scope: site, require: zone, classes: [robot], threshold: all, retention: 10s}
  - {name: notices, senders: 2, origin: local, rate: 10, arrival: poisson, size: 4KiB, payload: random, priority: normal, scope: fleet, classes: [gateway, scanner, robot], threshold: all, retention: 10s}
faults:
  - {at: 4s, action: cut_gateways, select: {class: scanner, fraction: 0.7}}
expect: {violations: 0, max_healthy_delay: 2s, pending_after_drain: 0}
