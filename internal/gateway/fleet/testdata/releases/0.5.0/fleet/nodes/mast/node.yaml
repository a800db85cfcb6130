# Kernwick relay mast of site rotterdam. Paths are relative to this file.
listen: 127.0.0.1:10602
credentials: credentials.pem
data_directory: data
socket: kernwick.sock
capabilities:
    formats: [1, 2]
    rate: 50Mbit
    buffer: 1MiB
    mtu: 1500
rosters: rosters.bin
relays:
    - name: antwerp-gateway-0000
      address: 127.0.0.1:10600
      weight: 0
