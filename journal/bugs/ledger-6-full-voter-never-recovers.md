# A voter whose disk had filled never freed it

A model tester of the ledger found it on real processes: the voter stayed failed after every message had expired, also across a restart.

**Cause.** Only an applied expiry released a payload, and a voter that cannot write its log applies nothing.

**Fix.** Such a voter sends the leader the digests that it retains or has pinned, once a second. After a linearizable read, the leader names those that it does not retain.
The voter drops the references that it had before the query, and skips as many later releases. An equal payload of a later message or of another ledger keeps its own reference.
A leader of an earlier release ignores the query.

**Rejected without a trial.** A reserve for the Raft log only postpones the state: the log cannot be compacted while the payload store fails, and so uses any reserve up.

**Limit.** The query needs a leader. If retained payloads filled the disks of a majority, the operator had to add space. [A reserve](../decisions/disk-reserve.md) has since removed that limit.

**Test.** `TestVoterWithAFullDiskDeletesOnlyExpiredPayloads`.
