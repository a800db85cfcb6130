# Voters that were restored from backups lost a closure unnoticed (K6)

The developers had documented it, and a model tester of histories showed it: all voters were restored from before a close, no robot ran, and the zone was open.

**Cause.** Only another node could reveal the loss.

**Fix.** Each replica has a file that contains its own birth time, which a copy lacks. A leader that begins an epoch from copied files
declares its history lost. A voter that catches up with a live ledger marks its files again. Declaring a loss at every cold start was rejected, because each power cut would then close all zones.

**Cost.** If the voter with the best log resumes from a directory that was merely moved to another file system, the holder `recovery` closes every zone.

**Open.** Restored snapshots of a volume or virtual machine, a restore that overwrites files in place, backups of earlier releases, and empty disks
are bit for bit an ordinary cold start or a first boot. They still need a witness, as does a file system without birth times.

**Tests.** `TestColdStartFromCopiedFilesCountsAsLostHistory`. `TestRestoredVolumesWithoutAWitnessCountAsLostHistory` is an expected failure.
