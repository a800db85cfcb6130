# The leader, which is also a relay, is paused for 8 s. Later a patch of another sender fills the robots' links for 5 s.
duration: 20s
drain: 30s
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 1ms}
  robot:   {formats: [1], rate: 2Mbit, buffer: 64KiB, latency: 10ms, jitter: 5ms, loss: 0.01, fsync: 10ms}
sites:
  - {count: 1, zones: 1, nodes: {gateway: 3, robot: 8}}
traffic:
  - {name: notices, senders: 1, rate: 4, size: 8KiB, priority: normal, scope: site, classes: [robot], retention: 40s}
  - {name: patches, senders: 1, rate: 1, arrival: uniform, size: 1MiB, priority: bulk, scope: site, classes: [robot], retention: 40s, start: 12s, stop: 13s}
faults:
  - {at: 2s, for: 8s, action: pause, select: {hosts_sender: notices, count: 1}}
expect: {violations: 0, pending_after_drain: 0}
