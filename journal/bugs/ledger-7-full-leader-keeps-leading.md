# A leader with a full disk kept leading

A model tester of the ledger found that large publishes then got 503. A model tester of the core found that every robot of the site became stale (CORE-6).

**Cause.** Resignation looked only at the Raft log, which still wrote into its zero-filled space.

**Fix.** A voter whose payload store fails is penalized, and as a leader hands over to one that is not. It still votes, and leads if all stores fail, because only commits free them.

It also reports the failure to the leader with every heartbeat, so that it shows with `storage_failed` and not as catching up. A leader of an earlier release ignores that report.

**Test.** `TestLeaderResignsWhileOnlyItsPayloadStoreIsFull`, `TestHealthReportsAFullPayloadStore`.
