# A damaged page made the leader panic

A model tester of the ledger damaged a page, and named one of its messages with `after` in a `safety` publish. `admitPublish` read
that page outside `paging.Recover`. It now asks `mayHaveKey`, which reads none. The read then fails on apply, and the replica reopens.

Test: `TestSafetyPublishAfterAMessageOnADamagedPageReopensTheLeader`.
