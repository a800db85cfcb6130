# A recovery restored an obsolete machine binding (operator-07)

A model tester transferred a bound robot, bound it to a new computer, and transferred it back. `sites recover --dir` bound it to the former computer again.

**Cause.** A transfer updated neither site's records in the fleet directory.

**Fix.** It deletes the record of the origin, and writes that of the destination. Gateways also save each change of a binding in `known-rosters.bin`, so a restore keeps the removal of one.

**Cost.** Two synced directories for each transfer.

**Test.** `TestTransferMovesTheRecordedBinding`
