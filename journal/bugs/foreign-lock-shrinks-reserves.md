# Another program's lock shrank every reserve on the disk (tsecond-02)

- **Found by:** a model tester of [the shared reserves](reserves-fill-a-shared-disk.md), on real processes, in 2 of 2 runs. The control held.
- **Symptoms:** while a program held an `fcntl` lock on the whole top directory, nodes started with reserves of 14 KB instead of 4 to 32 MiB.
- **Cause:** each of the first 4,096 locked bytes counted as a node.
- **Fix:** a lock that is longer than one byte ends the count. Nodes beside such a lock may each take a whole quarter.
- **Test:** `TestLockOfAWholeDirectoryCountsAsNoNode`.
