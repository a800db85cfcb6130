# A full log pipe hung a gateway

**Found by** a model tester who tried public bug reports of comparable systems (REPORTS-4).

**Symptom.** The reader of a follower's standard error stopped. At the next failover the follower hung, and the site lost its quorum.

**Cause.** The core logs under the daemon's lock, and the commands' loggers wrote synchronously.

**Fix.** The commands that run on a node queue 1,024 lines for a goroutine, drop the excess, and log how many they dropped. An embedding program supplies its own logger, which must not block.

**Cost.** A process that is killed or panics can lose its last lines. An exit waits up to 1 s for a stalled reader.

**Test.** `TestLoggerDropsAndCountsLinesWhileItsReaderStalls` deadlocks with a synchronous logger. In the tester's case, the zone was clear 0.25 s after the kill.

`receive` had kept its synchronous logger, which a model tester of the connectors showed. It now uses the same queue. Test: `TestReceiveWritesFilesWhileItsLogIsNotRead`.
