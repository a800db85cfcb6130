# A fleet of two warehouses. Create it with:
#   kernwick init examples/fleet.yaml --dir fleet
# docs/reference/configuration.md lists every key.

# The classes gateway, scanner and robot exist with defaults. State only what differs.
classes:
  robot:
    rate: 1Mbit
    # The robots' application reads which zones are closed.
    zone_state: true
  door-controller:
    formats: [1, 2]
    rate: 10Mbit
    buffer: 256KiB
    content_types: [application/json]

# Clearance waits for the devices of these classes. A file with a new class must state them.
limits:
  robot_classes: [robot]

sites:
  - name: rotterdam
    zones: [inbound, storage, packing]
    # Three gateways keep a site working when one fails. These addresses put them all on
    # one machine, to try it out. In production each has its own machine and LAN address.
    # The HTTP API uses the same address and port, over TCP.
    gateways:
      - address: 127.0.0.1:7401
      - address: 127.0.0.1:7402
      - address: 127.0.0.1:7403
    devices:
      # By count: rotterdam-robot-0000, rotterdam-robot-0001, ...
      - {class: robot, count: 4, zone: storage}
      - {class: scanner, count: 2}
      # By name.
      - {name: door-7, class: door-controller, zone: storage, labels: {vendor: acme}}

  - name: antwerp
    zones: [dock]
    # A site with fewer than three gateways borrows voters, and needs the WAN to publish.
    gateways:
      - {name: antwerp-gateway, address: 127.0.0.1:7404}

# From spreadsheets. Paths are relative to this file.
device_files: [devices.csv]
