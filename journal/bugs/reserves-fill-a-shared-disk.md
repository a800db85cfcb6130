# The reserves of many nodes filled the disk that they shared (tdisks-08)

- **Found by:** a model tester of the [disk reserve](../decisions/disk-reserve.md), on real processes.
- **Symptoms:** 3 gateways and 16 robots on one disk of 128 MiB left 8 KiB free, and a publish of 1 MiB got 503. With 0.4.0 they left 112 MiB.
- **Cause:** each node took up to a quarter of what the earlier ones had left, which falls geometrically.
- **Fix:** each `kernwick` process locks the first free byte of the disk's top directory, and the holder of byte k takes at most 1/(k+1) of its quarter. The same fleet leaves 41 MiB. A smaller share for every node was rejected, since a single node on a small disk needs its quarter.
- **Limits:** programs that embed the library, and containers that see only their own volume, are not counted. `examples/robot` has no room for the code.
- **Test:** `TestReservesOfNodesThatShareADiskLeaveSpaceForPayloads`.
