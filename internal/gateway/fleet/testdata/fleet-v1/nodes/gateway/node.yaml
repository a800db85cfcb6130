# Kernwick gateway gateway of site s00. Paths are relative to this file.
listen: 0.0.0.0:7400
credentials: credentials.pem
data_directory: data
socket: kernwick.sock
capabilities:
    formats: [1, 2]
    rate: 1Gbit
    buffer: 16MiB
    mtu: 1500
api:
    listen: 0.0.0.0:7400
    tls_certificate: tls-certificate.pem
    tls_key: tls-key.pem
limits:
    max_payload: 1MiB
    max_retained: 2GiB
    max_message_count: 3000
    max_message_memory: 64MiB
    safety_reserve_percent: 20
    max_sender_count: 50
    max_retention: 48h0m0s
    history: 1m0s
    max_watch_count: 700
    robot_classes: [robot, scanner]
    audit_retention: 240h0m0s
    max_audit_size: 1GiB
rosters: rosters.bin
