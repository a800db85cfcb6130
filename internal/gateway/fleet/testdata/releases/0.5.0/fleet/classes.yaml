# Members that are enrolled later get these settings. An edit changes no existing node.
classes:
    gateway:
        formats: [1, 2]
        rate: 1Gbit
        buffer: 16MiB
    mast:
        formats: [1, 2]
        rate: 50Mbit
        buffer: 1MiB
        relay: true
    robot:
        formats: [1]
        rate: 10Mbit
        buffer: 64KiB
    scanner:
        formats: [1, 2]
        rate: 50Mbit
        buffer: 1MiB
