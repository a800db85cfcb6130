# Each commit rewrote every run of its sender

A model tester of the devices found this regression of the [LEDGER-2 fix](ledger-2-forgotten-receipts.md). With 30,000 retained messages, of which every other one was refused, a robot wrote 1,461 GB a day at 17 messages/s, and had 75 MiB resident.

**Cause.** A device keeps all runs of unpurged messages, and an update record had all runs of each changed sender.

**Fix.** From 128 runs, an update refers to the runs of its checkpoint and has only the later ones (record kind 13). A refetch, rewind or adoption ends that reference.
A new checkpoint follows once the updates have taken as many bytes as the last one. The same robot writes 18 GB a day, and has 32 MiB. The existing record kinds are unchanged.

**Cost.** Writes still grow with the square root of the retained runs, and memory with their number. A restart can bring back purged runs, until a relay reports the purge again.
An earlier release ignores the new record, so a downgraded device returns to its last checkpoint.

**Tests.** `TestCommitDoesNotRewriteEveryRun` (27,982 bytes for each commit without the fix), `TestChangedRunsOfACheckpointStayChangedAfterACrash`.
