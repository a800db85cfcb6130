# The site of TestOverloadedSiteRefusesWorkAndRecovers, which sends its own traffic. Its links and disks are no limit.
seed: 1
duration: 1s
wan: {latency: 20ms, rate: 200Mbit}
classes:
  gateway: {formats: [1, 2], rate: 10Gbit, buffer: 16MiB, latency: 200us}
  robot:   {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 3ms}
sites:
  - {count: 1, zones: 5, nodes: {gateway: 3, robot: 400}}
traffic:
  - {name: closures, rate: 1, size: 1KiB, priority: safety, scope: zone, classes: [robot]}
