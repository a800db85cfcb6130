# Kernwick relay relay of site s00. Paths are relative to this file.
listen: 192.0.2.11:7400
credentials: credentials.pem
data_directory: data
socket: kernwick.sock
socket_decoders: [text/plain]
capabilities:
    formats: [1, 2]
    rate: 50Mbit
    buffer: 1MiB
    mtu: 9000
    content_types: [text/*]
rosters: rosters.bin
