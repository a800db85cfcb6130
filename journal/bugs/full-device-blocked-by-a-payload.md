# One payload kept a full device from storing closures or other messages (tdisks-01, 02, 05, 09)

- **Found by:** a model tester of the [disk reserve](../decisions/disk-reserve.md), on real processes with ext4 disks.
- **Symptoms:** in tdisks-01, a `safety` payload of 8 MiB exceeded a robot's disk, and no closure arrived afterwards. In tdisks-05, twelve of 400 KB did the same while the robot's program was down. In tdisks-02, a robot with a wiped disk and a cursor ahead of it fetched a map that no longer fitted, and a message of 5 bytes stayed `pending`. Each lasted until space was freed. The robots grew stale or stayed `pending`, so no receipt was wrong.
- **Cause:** the limit that discards unconfirmed payloads, and then fetches only what fits, exempted `safety` payloads and refetches. A large `safety` payload also took the part of the write buffer that is for closures.
- **Fix:** the limit covers every payload above 32 KiB. A `safety` payload uses the reserve only if it leaves 64 KiB there. Those that exhaust it together are discarded after 5 s, and then fetched one at a time. A refetch keeps its entry and loses its bytes.
- **Variant:** while one admitted transfer made no progress, no other large payload started, even after the disk was freed. The inbox now keeps measuring.
- **Another variant (tdisks-09):** in one of the random loads, a robot's deltas stayed `storage_full` from one version on, also after the other program had freed the disk. A unit test shows the likely cause: later messages of the sender were stored first, could not be read or committed, and had taken the space of the earlier one. The discard now covers them, unless a corrupt record may have withdrawn their receipts, and no later transfer of a sender starts beside its admitted one.
- **Cost:** about 4 KB in `examples/robot`, and a second transfer of what is discarded. Several `safety` payloads that exhaust the reserve together still delay closures for up to 5 s.
- **Tests:** `TestSafetyPayloadBeyondTheDiskDelaysNoClosure`, `TestSafetyPayloadsThatExhaustTheReserveAreDiscarded`, `TestRefetchBeyondTheDiskDelaysNoOtherMessage`, `TestMessagesThatWaitForAPayloadGiveUpTheirSpaceForIt`, `TestStalledTransferDelaysNoOtherSenderOnceTheDiskIsFree`.
