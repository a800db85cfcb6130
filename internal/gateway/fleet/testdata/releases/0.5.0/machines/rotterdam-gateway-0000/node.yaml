# Kernwick gateway rotterdam-gateway-0000 of site rotterdam. Paths are relative to this file.
listen: 127.0.0.1:10598
credentials: credentials.pem
data_directory: data
socket: kernwick.sock
capabilities:
    formats: [1, 2]
    rate: 1Gbit
    buffer: 16MiB
    mtu: 1500
api:
    listen: 127.0.0.1:10598
    tls_certificate: tls-certificate.pem
    tls_key: tls-key.pem
limits:
    robot_classes: [robot]
rosters: rosters.bin
