# Two sites with thin, lossy radios, bursts and promoted patches. A gateway fails every 7 s, and another relay every 9 s.
seed: 1
duration: 60s
drain: 60s
wan: {latency: 40ms, rate: 100Mbit, loss: 0.005}
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 3ms}
  hub: {formats: [1, 2], rate: 200Mbit, buffer: 4MiB, latency: 1ms, fsync: 5ms, relay: true}
  robot: {formats: [1], rate: 5Mbit, buffer: 64KiB, latency: 10ms, jitter: 10ms, loss: 0.03, fsync: 20ms}
sites:
  - {count: 1, zones: 4, radio_rate: 100Mbit, nodes: {gateway: 3, hub: 3, robot: 16}}
  - {count: 1, zones: 2, radio_rate: 100Mbit, nodes: {gateway: 4, hub: 2, robot: 8}}
traffic:
  - {name: closures, senders: 10, origin: local, rate: 44, arrival: poisson, size: 1KiB, payload: random, priority: safety, scope: site, require: zone, classes: [robot], threshold: all, retention: 100s}
  - {name: safety, senders: 4, origin: local, rate: 16, arrival: poisson, size: [100B, 1KiB], payload: random, priority: safety, scope: site, classes: [robot], threshold: all, retention: 100s}
  - {name: probe, senders: 2, origin: local, rate: 6, arrival: poisson, size: 1KiB, payload: random, priority: normal, scope: site, classes: [robot], threshold: all, retention: 100s}
  - {name: small, senders: 24, origin: local, rate: 80, arrival: poisson, size: [50B, 300B], payload: random, priority: normal, scope: site, classes: [robot], threshold: all, retention: 100s}
  - {name: bursts, senders: 6, origin: local, rate: 20, arrival: burst, burst_size: 40, size: [548B, 6KiB], payload: random, priority: normal, scope: site, classes: [robot], threshold: all, retention: 100s}
  - {name: maps, senders: 4, origin: local, rate: 1.6, arrival: poisson, size: [20KB, 300KB], payload: random, priority: bulk, scope: site, classes: [robot], threshold: all, retention: 100s}
  - {name: mapsafety, share_senders_with: maps, origin: local, rate: 2, arrival: poisson, size: 1KiB, payload: random, priority: safety, scope: site, classes: [robot], threshold: all, retention: 100s}
faults:
  - {at: 6s, for: 2s, every: 21s, action: kill, select: {hosts_sender: closures, count: 1}}
  - {at: 13s, for: 2s, every: 21s, action: pause, select: {hosts_sender: closures, count: 1}}
  - {at: 20s, for: 2s, every: 21s, action: wipe, select: {class: gateway, count: 1, site: 0}}
  - {at: 9s, for: 4s, every: 9s, action: kill, select: {class: hub, count: 1}}
expect: {violations: 0}
