# REVIEW-6: an evicted source accepted an older `source_sequence`

- **Found by:** a model review of the design.
- **Symptom:** after 1,024 other source names, an old report of a lapsed source got 200.
- **Cause:** the table forgot the sequence with the source.
- **Fix:** it evicts sources without a sequence first, and otherwise the one with the lowest. An unknown source starts at the highest evicted sequence, which its 409 names. Answering 507 instead was rejected: generated names would block new sources for good.
- **Test:** `TestSourceSequenceHoldsAfterTheSourceTableWasFull`.
