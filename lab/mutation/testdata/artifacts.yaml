# Versions go to all robots and to canaries in turn, while robots are away, restart, and fill or lose their disks.
duration: 16s
drain: 30s
wan: {latency: 20ms, rate: 20Mbit}
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 200us, fsync: 1ms}
  robot:   {formats: [1], rate: 1Mbit, buffer: 64KiB, latency: 10ms, jitter: 5ms, loss: 0.01, fsync: 10ms}
sites:
  - {count: 2, zones: 1, nodes: {gateway: 3, robot: 8}}
artifact: {versions: 4, size: 100KiB, start: 1s, interval: 1500ms}
faults:
  - {at: 500ms, for: 10s, action: kill, select: {class: robot, count: 6}}
  - {at: 3500ms, for: 7s, action: disk_full, select: {class: robot, count: 6}}
  - {at: 12s, for: 1s, action: wipe, select: {class: robot, count: 2}}
  - {at: 13s, for: 1s, action: power_loss, select: {class: robot, count: 4}}
expect: {violations: 0}
