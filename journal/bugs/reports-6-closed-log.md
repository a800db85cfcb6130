# A gateway died of SIGPIPE when it logged

**Found by** a model tester who tried public bug reports of comparable systems (REPORTS-6).

**Symptom.** The reader of a follower's standard error exited. The follower died at the next failover, which causes its first log line.

**Cause.** Go ends a process after EPIPE on descriptor 2, unless the program handles SIGPIPE.

**Fix.** `startLogger` ignores the signal. No cost.

**Test.** `TestProcessOutlivesTheReaderOfItsLog`. In the tester's case, both followers now keep running.
