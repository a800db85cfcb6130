# kestrel-saturation.yaml in which a sender's site loses the machine of its leader. Run it with --split-sites 60 on 240 machines.
seed: 8
duration: 60s
drain: 40s
wan: {latency: 20ms, rate: 200Mbit, loss: 0.0005}
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 1ms}
  scanner: {formats: [1, 2], rate: 50Mbit, buffer: 1MiB, latency: 3ms, jitter: 2ms, loss: 0.001, fsync: 5ms}
  robot:   {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms, jitter: 5ms, loss: 0.01, fsync: 10ms}
sites:
  - {count: 20, zones: 15, nodes: {gateway: 8, scanner: 251, robot: 375}}
  - {count: 40, zones: 15, nodes: {gateway: 8, scanner: 250, robot: 375}}
traffic:
  - {name: notices, senders: 6, origin: remote, rate: 150, arrival: poisson, size: 1KiB, payload: random, priority: normal, scope: fleet, classes: [gateway, scanner, robot], threshold: "90%", retention: 35s}
faults:
  - {at: 10s, for: 20s, action: pause, select: {class: robot, fraction: 0.05}}
  - {at: 10s, for: 20s, action: pause, select: {class: scanner, fraction: 0.05}}
  - {at: 35s, for: 10s, action: kill, select: {hosts_sender: notices, count: 1, whole_machine: true}}
expect: {violations: 0, max_healthy_delay: 2s, max_robot_amplification: 1.05, pending_after_drain: 0}
