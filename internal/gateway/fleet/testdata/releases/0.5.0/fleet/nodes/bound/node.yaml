# Kernwick leaf bound of site rotterdam. Paths are relative to this file.
credentials: credentials.pem
data_directory: data
socket: kernwick.sock
capabilities:
    formats: [1]
    rate: 10Mbit
    buffer: 64KiB
    mtu: 1500
relays:
    - name: rotterdam-gateway-0000
      address: 127.0.0.1:10598
      weight: 125000000
    - name: rotterdam-gateway-0001
      address: 127.0.0.1:10599
      weight: 125000000
    - name: rotterdam-gateway-0002
      address: 127.0.0.1:10601
      weight: 125000000
    - name: mast
      address: 127.0.0.1:10602
      weight: 6250000
    - name: antwerp-gateway-0000
      address: 127.0.0.1:10600
      weight: 0
