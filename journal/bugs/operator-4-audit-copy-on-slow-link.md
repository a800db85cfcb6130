# A change of voters over a slow link dropped the audit log

**Found by** a model tester of the operator's tools (OPERATOR-4).

**Symptom.** `sites set-voters` to three gateways of 5 Mbit/s succeeded without 8,040 of 14,006 events.

**Causes.** The copier repeated its query every 250 ms, and each repetition queued another page, so the answers fell ever further behind.
It then took the old voters for dead, although the leader was one of them, and the new voters told each other that there was nothing to copy.

**Fix.** The delay before a repetition follows the duration of that voter's answers, and an outdated answer shows that the voter lives.
Silence counts only while the ledger has a leader, and consensus does not hear that voter or knows that its disk fails. So no voter skips the leader,
the leader skips no working voter, and a partition settles nothing.

**Rejected.** Counting only answers of voters that have no hole themselves: with a real hole and one dead voter, nobody would ever settle, and that voter could not be replaced.

**Cost.** A working voter that answers no audit query now holds up a change of voters. During a slow copy, a lost query is repeated after up to 1 min.

**Tests.** `TestRepeatedQueriesDoNotFillASlowLink` and `TestCopierWaitsForASilentVoterThatHasNotFailed`. The tester's case now loses 0 of 14,006 events.
