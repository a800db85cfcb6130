# The C leaf deadlocked with its application at every start

A model tester of the relay fixes stored 3,500 unacknowledged files, and started the leaf with an application that writes each acknowledgement before it reads the next line.

**Cause.** Since [each start repeats those names](devices-6-c-leaf-unannounced-file.md), the leaf printed them all before it read its input. Both pipes filled.
The same could happen at any other line, because the leaf reads no input while it has no link or no room for receipts.

**Fix.** Before each line the leaf waits until its output is writable, and meanwhile moves its input to a file, from which it later takes the acknowledgements in order.

A second model tester showed the deadlock with a `zones` line above 4,096 bytes, since a writable pipe has room for only that much. The leaf now also waits after each 3,800 bytes of zones.

**Failed attempt.** Waiting before each zone split short lines too. A third model tester killed the leaf there, and the next start completed the line on the same pipe, with closed zones missing.
A longer line was never atomic, so each start needs a new pipe.

**Cost.** One `poll` for each line. The leaf dials only when the application has read all but one pipe's worth of the names.

Tests: `ReadsInputWhileItsOutputIsFull`, `WritesAShortZoneLineAtOnce` and `ReadsInputDuringALongZoneLine` in `examples/c-leaf`.
