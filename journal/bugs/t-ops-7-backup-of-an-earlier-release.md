# t-ops-7: a restored backup of an earlier release is no witness of a loss

- **Found by:** a model tester of upgrades.
- **Symptom:** every voter's node directory was replaced by a `cp -a` backup that was taken under the second release, with the robots off. This release declared no loss, and a closed zone was open.
- **Cause:** a copy is [recognized by a file](k6-restored-voters.md) that earlier releases do not write. Files without it are also what every upgrade starts from.
- **Failed attempt:** files without it counted as a copy. That closed the zone, and also declared a loss at every upgrade that restarts all voters together.
- **Fixes left to try:** a log that was last modified before its birth time is a copy, which reveals `cp -a` and `rsync -a` but no plain `cp`.
- **Test:** `TestRestoredBackupOfAnEarlierReleaseCountsAsLostHistory` is an expected failure. Its control, a backup with that file, closes the zone.
- **Status:** open. It breaks the promise that copied files are a witness.
