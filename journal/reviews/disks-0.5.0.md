# Model review of the disk reserve

The reviewer wrote none of [the change](../decisions/disk-reserve.md), and ran it on real processes with ext4 on loop devices. It found no lost message and no wrong receipt.

## Findings

- [One payload kept a full device from storing closures or other messages](../bugs/full-device-blocked-by-a-payload.md)
- [The reserves of many nodes filled the disk that they shared](../bugs/reserves-fill-a-shared-disk.md)
- [Under a quota, a device keeps fetching a payload that cannot fit](../bugs/quota-repeats-a-transfer.md) (open)

## What held

| Trial | Result |
|---|---|
| Power cuts of robots and sites with full disks, 3,139 messages | Nothing confirmed was lost |
| Three robots with 24 MiB, under deltas, large, mixed and expiring messages, while their disks were filled, cut and wiped. The program kept its own cursor. | Six runs of about 1,000 messages: order, digests and receipts were right. One run stalled, which is among the findings. |
| A `safety` message behind a postponed one, before and after a change of relay | The robot grew stale, and stayed `pending` |
| Closures with payloads of up to 15 KB while all disks are full | The robot had them within 2 s |
| `sites recover` with one lost and two full disks | It succeeds from the reserve. Without one, it names the full disk, and the history begins once there is space. |
| `sites upgrade` from 0.4.0 and `sites backup` on full disks; a restore of 5 MB into 6 MB | Each fails with the disk or the audit log as its cause, and succeeds once there is space. All 60 messages arrived. |
| Overstated free space, with two payloads that fit and one that does not | The two arrived, and each `safety` message within 0.2 s |
| `kernwick demo` on 64 MiB | 6 MiB and 9 s, as with 0.4.0. Lab nodes have no reserve. |
| The race detector on the storage, inbox, router and charter packages | No report |

Real quotas and other file systems were not tested; the kernel had no quota format.

## Checks

The change altered no existing check. Each of these new ones fails with the defect beside it.

| Test | Planted defect |
|---|---|
| `TestAdviceForIntactLogsAcceptsNoDataLoss` | The former advice; no advice for full disks |
| `TestVoterThatHasExhaustedItsReserveTakesPartInAColdStart` | Any write may use the last quarter |
| `TestUrgentRecordsLeaveHalfOfTheReserveAndARunLeavesTheFloor` | The same; a start copies its last batch into the reserve |
| `TestFullDiskStoresEssentialRecordsAndReclaimsInterleavedGarbage` | No early compaction |
| `TestFullDiskLosesNothingInAPowerLossAtEveryOperation` | A record overtakes its class; a sync ignores postponed records |
| `TestDeleteFreesSpaceWithoutAWrite` | A deletion waits for a write |
| `TestPostponedPayloadIsDurableOnceItIsUrgent` | No promotion |
| `TestPayloadBeyondTheDiskDelaysNoOtherSender`, complete in memory | No call of `dropPostponedMessages`. The discard of partial payloads is the other subtest's. |

## Model review of these fixes

A second model read them, and tested them briefly on real processes. It found that [another program's lock shrank the reserves](../bugs/foreign-lock-shrinks-reserves.md). Refetches were not run.

| Trial | Result |
|---|---|
| A full robot lacks a `safety` payload of 8 MiB, across a relay's crash and a power cut, with and without `zone_state` | It was stale or unready, with no wrong receipt. All 7 messages arrived once there was space. |
| The load above with a new seed: 461 messages, 21 faults | No violation |
| 19 nodes on a full disk of 128 MiB | All 16 robots stored 10 `safety` messages |
| A robot that is not root, with a readable and an unreadable top directory | It stored a `safety` message on the full disk. In the second case it locks its own directory, so it and the other nodes do not count each other. |
