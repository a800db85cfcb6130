# T-OPS-7: a restored backup of an earlier release is no witness of a loss

- **Found by:** a model tester of upgrades.
- **Symptom:** every voter's node directory was replaced by a `cp -a` backup that was taken under the second release, with the robots off. This release declared no loss, and a closed zone was open.
- **Cause:** a copy is [recognized by a file](bug-k6-restored-voters.md) that earlier releases do not write. Files without it are also what every upgrade starts from.
- **Fixes left to try:** none was attempted. A log that was last modified before its birth time is a copy, which reveals `cp -a` and `rsync -a` but no plain `cp`.
  Counting each start without the file as a copy would close every zone in a site whose gateways are upgraded together.
- **Test:** none of its own; it is a further trigger of K6.
- **Status:** open, as part of K6.
