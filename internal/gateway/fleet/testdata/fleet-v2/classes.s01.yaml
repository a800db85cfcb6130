# Members that are enrolled later get these settings. An edit changes no existing node.
classes:
    gateway:
        formats: [1, 2]
        rate: 1Gbit
        buffer: 16MiB
    mast:
        formats: [1, 2]
        rate: 20Mbit
        buffer: 2MiB
        content_types: [text/*]
        relay: true
    robot:
        formats: [1]
        rate: 10Mbit
        buffer: 128KiB
        mtu: 1280
        socket_decoders: [application/json]
    scanner:
        formats: [1, 2]
        rate: 50Mbit
        buffer: 1MiB
