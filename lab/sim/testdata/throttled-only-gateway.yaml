# A site's only gateway is throttled before a patch. Its robots stay, although the other sites' gateways are faster.
seed: 1
duration: 6s
drain: 40s
wan: {latency: 20ms, rate: 200Mbit}
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 1ms}
  robot:   {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms, jitter: 5ms, fsync: 10ms}
sites:
  - {count: 1, zones: 1, nodes: {gateway: 1, robot: 12}}
  - {count: 2, zones: 1, nodes: {gateway: 3}}
traffic:
  - {name: patches, senders: 1, origin: local, rate: 1, arrival: uniform, size: 2MiB, payload: random, priority: bulk, scope: site, classes: [robot], threshold: all, retention: 60s, start: 4s, stop: 5s}
faults:
  - {at: 1s, for: 40s, action: throttle, rate: 10Mbit, select: {class: gateway, count: 1, site: 0}}
