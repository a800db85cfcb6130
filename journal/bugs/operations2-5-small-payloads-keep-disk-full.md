# A voter whose disk had filled with small payloads stayed inactive

A model tester of the operator's tools found it on real processes: 100 s after all messages had expired, the voter still failed to install a snapshot.

**Causes.** Before a snapshot replaces the log, the voter retains the log's inline payloads and syncs them. The query for expired payloads omitted those references.
A failed batch was also repeated whole, with the records that had been discarded since.

**Fix.** `ListRetainedPayloads` lists every reference of the replica. A repeated write omits discarded records, in every log.

**Tests.** `TestRetainedPayloadsIncludeThoseOfAReplacedLog`, `TestRepeatedWriteOmitsDiscardedRecords`.
