# Kernwick leaf robot of site s00. Paths are relative to this file.
credentials: credentials.pem
data_directory: data
socket: kernwick.sock
capabilities:
    formats: [1]
    rate: 10Mbit
    buffer: 64KiB
    mtu: 1500
relays:
    - name: gateway
      address: 192.0.2.10:7400
      weight: 125000000
    - name: relay
      address: 192.0.2.11:7400
      weight: 6250000
