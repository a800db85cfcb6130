# Voters that were restored from backups lost a closure unnoticed (K6)

The developers had documented it, and a model tester of histories showed it: all voters were restored from before a close, no robot ran, and the zone was open.

**Cause.** Only another node could reveal the loss.

**Fix.** Each replica has a file that contains its own birth time, which a copy lacks. A leader that begins an epoch from copied files
declares its history lost. A voter that catches up with a live ledger marks its files again. Declaring a loss at every cold start was rejected, because each power cut would then close all zones.

**Cost.** If the voter with the best log resumes from a directory that was merely moved to another file system, the holder `recovery` closes every zone.

**Open.** Snapshots of whole machines, and node directories that are new, are bit for bit an ordinary cold start or a first boot. They still need a witness.

**Tests.** `TestColdStartFromCopiedFilesCountsAsLostHistory`. `TestRestoredVolumesWithoutAWitnessCountAsLostHistory` is an expected failure.

## After a model review

**Empty disks, and restores of `data` in place or of its volume, are fixed.** A gateway saves the epoch, the feed position and a count of the changes of each ledger in `ledger-marks.bin`, outside `data`,
and reports them after its next start. Cost: one synced file at most each second. Writing it before each close is answered was rejected, since that only adds backups from the last second before the stop.
Tests: `TestEmptiedDataDirectoryWithoutAWitnessClosesEveryZone`, `TestMarkRevealsALostClosureThatWroteNoFeedRecord`. See also [`rsync`](restore-1-unchanged-provenance.md) and [a copied majority](restore-2-copied-majority.md).

**Whole machines stay open.** A build that closes every zone at each cold start was tried. It fails `TestClosureStandsUntilItIsReleased`: after a plain restart of the site,
zones that nobody closed stay closed until an administrator releases each. Not kept.

## Node directories that are overwritten in place

`cp -a` into an existing directory keeps each file's birth time, and overwrites `ledger-marks.bin` too. The file that reveals a copy had the same content in every backup.
A voter now replaces it by a new file, at most once a second while the log grows. The content from a backup then names another birth time.
Comparing the change time was rejected, because a `chown` would count as a restore.

**Cost.** One synced file a second for each ledger. **Test.** `TestProvenanceRevealsABackupThatIsRestoredInPlace`.

## Proof for the rest

In one history, the power fails at some moment. In the other, snapshots of the volumes are taken at that moment, a zone is closed, and the snapshots are restored, while no node that saw the closure is reachable.
Every byte that the voters read is the same, and so is the wall clock if the outage was as long. New node directories likewise equal a first boot.
Waiting for every other node lets one switched-off device stall the site, against P5. Declaring a loss in both cases is the build above.

## Model review

**The histories are equal, but the second half is a failed attempt and no proof.** Closing every zone at each cold start stalls a site until an administrator acts, yet delays no delivery. State outside the restored volumes would also separate them.
The reviewing model did not write the argument, and ran nothing for it.

## Status

Fixed for copied, emptied and overwritten files. Otherwise no file or packet reveals the loss, and the attempt to assume one failed. Fixes left to try: that build as an option of a site; a counter outside the disk, such as a TPM's, where there is one.
