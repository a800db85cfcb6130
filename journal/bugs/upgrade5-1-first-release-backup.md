# A backup of the first release hid a loss of history

- **Found by:** a model tester of upgrades.
- **Symptom:** the `data` of all voters was restored from before the upgrade from `77f2f04`. A closed zone was open and no loss was declared, although `ledger-marks.bin` was kept.
- **Cause:** the count of changes that a mark is compared with was recorded only if the ledger had settings. Such a ledger gets them after its epoch has begun.
- **Fix:** the count is recorded once the revision is committed, with or without settings. For an epoch that precedes the revision, each replica keeps it in memory.
- **Cost:** none measured.
- **Test:** `TestMarkRevealsARestoredLedgerWithoutSettings`.

## Status

Fixed. Fixes left to try: none known.
