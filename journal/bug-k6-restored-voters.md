# Voters that were restored from backups lost a closure unnoticed (K6)

The developers had documented it, and a model tester of histories showed it: all voters were restored from before a close, no robot ran, and the zone was open.

**Cause.** Only another node could reveal the loss.

**Fix.** Each replica has a file that contains its own birth time, which a copy lacks. A leader that begins an epoch from copied files
declares its history lost. A voter that catches up with a live ledger marks its files again. Declaring a loss at every cold start was rejected, because each power cut would then close all zones.

**Cost.** If the voter with the best log resumes from a directory that was merely moved to another file system, the holder `recovery` closes every zone.

**Open.** Restored snapshots of a volume or virtual machine, a restore that overwrites files in place, backups of earlier releases, and empty disks
are bit for bit an ordinary cold start or a first boot. They still need a witness, as does a file system without birth times.

**Tests.** `TestColdStartFromCopiedFilesCountsAsLostHistory`. `TestRestoredVolumesWithoutAWitnessCountAsLostHistory` is an expected failure.

## Model review

A model review that did not write the argument read the code, and ran nothing. The fixes are untested.

**The histories are equal only for snapshots of whole machines, and even there the argument is incomplete.** Closing the zones after each cold start costs availability, but breaks no promise.

- **Empty disks:** they differ from a first boot if the node records outside `data` that it has run. `daemon/known_rosters.go` writes its file only after a change of topology.
  Add each ledger's last epoch to such a file, and report it through `reportLostEpoch` if the log lacks it. Cost: one sync for each cold start.
- **Restores of `data` in place, or of its volume alone:** also record the sequence of the last close there, before the close is answered. Cost: one more sync for each close.
- **Whole machines, and backups of earlier releases:** call `closeZonesForRecovery` at each cold start, without the rest of `invalidateInheritedState`, which would expire messages early.
  Cost: an operator releases `recovery` after each power cut. A site setting could let an operator waive that.
