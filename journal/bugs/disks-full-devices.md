# A device stayed `storage_full` for good (delivery-07, disks-09, J43)

- **Found by:** model testers of delivery and of disks, on real processes.
- **Symptoms:** in delivery-07, a partial second artifact filled the disk, so the commit that would have freed the first was never written. In disks-09, committed patches filled a disk that was smaller than a segment.
- **Cause:** a commit and a compaction need a write, and no space was kept for it. The active segment was never compacted.
- **Fix:** [a reserve](../decisions/disk-reserve.md) takes commits, copies and `safety` messages. A small disk gets smaller segments, and a full one compacts the active segment.
- **Variants:** two payloads that fit only one at a time, or one that never fits, would still have filled the disk. After 5 s the inbox discards them, and then fetches only what fits.
- **Cost:** the reserve, and the progress of the large transfers on a disk that stays full for 5 s.
- **Tests:** `TestCommitFreesADiskThatAPartialPayloadHasFilled`, `TestPayloadsThatFitOnlyOneAtATimeAllArrive`, `TestPayloadBeyondTheDiskDelaysNoOtherSender`, `TestSafetyMessagesAreStoredBesideABacklogThatFillsTheDisk`.
