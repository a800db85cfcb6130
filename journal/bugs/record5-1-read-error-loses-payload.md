# record5-1: a second of failed reads destroyed intact data

- **Found by:** a model tester that checked a record of requests against the promises.
- **Symptom:** reads on all voters returned `EIO` for 1 s while a device pulled a patch. The patch was never delivered, and a `safety` message stayed blocked behind it.
- **Cause:** the store reported a failed read like a checksum mismatch, so each voter discarded its copy.

| Reader | The same mistake | Fix |
|---|---|---|
| Extents: uploads, decoders, verification of indexed segments | Discarded the record | The bytes count as missing, but the record stays and a job reads it again |
| Compaction | Dropped live records of any log | Skips the segment for 10 s |
| Start: all logs, the snapshot, `owner`, provenance, ledger marks, saved rosters | Took each file for damaged, and deleted segments without a readable record | `ReadGuard` repeats reads for 10 s, and fails the start if a probe file fails too |
| A ledger's pages | One failed read reopened the replica at once, which ran that scan during the same outage | The reopening fails until the disk works |
| Audit files | Ignored at the first load, or sealed without their events | The load fails and is repeated |
| Index files, feed pages, audit queries, audit ages | None: they delete no last copy | |

- **Options:** a timeout alone only moves the loss to longer outages. Reading another stored record proves nothing, because the page cache may answer. The probe therefore syncs a new file. The failed read is repeated after it, since the outage may have ended between them.
- **Cost:** an unreadable sector delays a start, a reopening or the audit log's load by 10 s. A node no longer starts on a disk that fails both reads and the probe. With record5-2, `examples/robot` grew by 37 KB. Validating content types without package `mime` saved as much.
- **Tests:** `TestExtentSurvivesReadErrors`, `TestUnreadableSectorIsMissingAndRarelyReadUntilItIsReplaced`, `TestCompactionKeepsRecordsWhoseReadFails`, `TestRecoveryAcceptsAMediaErrorOnlyAfterTheTimeoutOnAWorkingDisk`, `TestStartKeepsMessagesWhoseFirstReadsFail`, `TestReadErrorsOnEveryVoterLoseNoMessage`, `TestReadErrorsAfterAStartLoseNoEvent`.

## Four further holes

| Hole | Fix | Test |
|---|---|---|
| A running gateway opened a new ledger without a guard, and so took its files for damaged | The opening fails and is repeated each second, as a reopening is | `TestRunningGatewayOpensALedgerOnlyOnceItsReadsSucceed` |
| A voter stayed complete, with `missing_bytes` 0, after a payload became unreadable or corrupt | The store reports the loss. The voter counts the bytes, is `recovering`, and fetches them. | `TestVoterReportsPayloadBytesThatBecomeUnreadable` |
| The page cache answered the probe's read, and a full or read-only disk passed without any | The probe reads with `O_DIRECT`. If it cannot write, it reads existing files until one succeeds or three have failed. | `TestProbeIsNotAnsweredByThePageCache`, `TestProbeReadsExistingFilesOnAFullOrReadOnlyDisk` |
| One failed listing of the data directory ended a start | It is repeated like a read | `TestStartRepeatsAFailedListingOfTheDataDirectory` |

They were shown in tests, not on a failing device.

**Cost.** A voter keeps a reference count for each distinct retained payload, an estimated 10 to 20 B that `max_message_memory` does not count. A voter whose lost payload exists nowhere else
is `recovering` until its retention ends, as after a restart. The payloads that a failed opening has retained stay on the disk until the node restarts.

## A sector that returns after the timeout

A start continues without a sector that fails for 10 s while the probe succeeds, since waiting would stop the node for good. It also deleted or compacted the segment, wrote an index without the record, and reused its sequence.

**Fix.** Such a segment stays, gets no new index, and is read again by each start. Later records get higher sequences than any that it can have. The owner of a log already copes with a released record that returns, and this is the same case.
The inbox is exempt: it fetches the message again or stores a gap, which is final, and a commit has a second copy.

**Cost.** A dead sector of a relay keeps one segment of up to 16 MiB, and delays every start by 10 s, until the disk is replaced. A running node does not find the record before its next start.

**Tests.** `TestRecordSurvivesASectorFailureThatOutlastsTheTimeout`, `TestPageOfAnUnreadableSectorReturnsAfterManyLaterSegments`. `TestRecordThatBecomesReadableAgainDoesNotReplaceNewerOne` now expects all three records in order, and its former result for the inbox's setting.

## Status

Fixed. Without direct I/O, as outside Linux, the probe still passes on a full disk, and where only uncached reads fail.
