# A restore with `rsync` lost a closure unnoticed

A model tester of the operator's tools restored all voters with `rsync -a --delete`. The zone was open, and no loss was declared.

**Cause.** The file that [reveals a copy](k6-restored-voters.md) never changed, so `rsync` left it alone.

**Fix.** A voter rewrites it in place, at most once a second, when the log has grown. `ledger-marks.bin` also reveals this restore.

**Cost.** One write a second, without a sync. **Test.** `TestProvenanceFileIsModifiedAlongWithTheLog`.
