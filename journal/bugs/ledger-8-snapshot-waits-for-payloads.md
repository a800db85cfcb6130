# A Raft snapshot waited for the backlog of payloads

A model tester of the ledger found it on real processes: with a resumed voter needed for the quorum, nothing was committed until it had copied 408 MiB.

**Cause.** Snapshots and pages used the bulk class, behind the same gateway's pulls of `normal` payloads.

**Fix.** Snapshots, pages and audit exchanges between voters use the promoted class.

**Cost.** While they last, `normal` payloads get a third of that link.

**Test.** `TestSnapshotPrecedesTheBacklogOfPayloads`.
