# `receive` exited, left files unapplied, or lost one (disks-02 and 04, clients-05 and 16)

Model testers of the disks and the connectors showed all four on real processes.

| ID | Cause | Fix | Test |
|---|---|---|---|
| disks-02, clients-05 | Every error ended the command, unless the socket was absent at that instant | It repeats its attempt after a fault of the disk, the node or the stream, and recovers the directory as after a crash | `TestReceiveRepeatsOnlyAnAttemptThatCanSucceedLater` |
| clients-16 | The last commit used the context that the signal had cancelled | It gets 3 s more. An embedded node also sends its receipts. | `TestReceiveOutlastsARestartAndCommitsItsLastBatchAtASignal` |
| disks-04 | The renames waited for the next batch's sync. On ext4 without a journal, that wrote their source directory first. | Both directories are synced right after the renames, before the report and the commit | `TestEachStepOfAWriteIsSyncedBeforeTheNext` |

**Cost.** One more directory sync for each batch. A signal can take 3 s while the node is cut off.
