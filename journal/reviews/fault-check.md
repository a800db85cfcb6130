# A promise check on several machines

## Problem

Messages, keys and feed records had just moved to the disk. Appends, receipts, elections and `receive` had changed, and resend, import and transfer
were new. A model that wrote none of that, and did not read the earlier checkers, listed the promises and wrote [fault-check](../../tools/fault-check),
whose README has the 30 rules and what they omit.

## Design

A restarted device fetches what it lacks, which hides a receipt that preceded its `fsync`. So the host first starts each crashed device in an empty
network namespace, and reads its entries through the socket. Applications commit 4 to 8 s late, so that recent messages must still be there.

One site has a `history` of 20 s, and senders mix retentions of 1 s to 1 h, so retained messages lie between purged ones. Some wipes also take the
application's cursor. That robot must then get every retained message again, from the pages of voters that have since been wiped or replaced.

## Runs

Each has kills, pauses, wipes and restored disks of gateways and devices, voter changes, a flood of 1,500 clients and a full ledger.
Runs 3 and 5 to 7 used six virtual machines with 4 cores each, whose power losses drop unsynced writes.

| Run | Commit | Load | Machine faults | Accepted | Violations |
|---|---|---|---|---|---|
| 1 | 810a9c1 | 100 s | None | 74,720 | None |
| 2 | 10fb975 | 300 s | None | 107,432 | 4 false gaps |
| 3 | 10fb975 | 430 s | 7 power losses, 3 of them total; 5 partitions; 2 pauses; a destroyed machine | 122,144 | 8 false gaps. 607 messages had no final read when the run was stopped, because of the slow client. |
| 4 | 184eb12 | 400 s | None | 126,676 | None |
| 5 | 184eb12 | 450 s | 12 power losses, 5 total; 8 partitions; 3 pauses; 1,200 IOPS, 2% loss and reordering throughout | 121,159 | None |
| 6 | 8c2d1f6 | 320 s | 3 total power losses; 3 absences of 60 to 85 s | 96,854 | 8 wide gaps and 6 late deliveries, all permitted; see below |
| 7 | c8a6ebd | 440 s | 7 power losses, 3 total; 4 partitions; 2 pauses; a destroyed machine | 123,679 | None |

Run 7 had 317,935 handoffs, 31,261 of them as files; 38,342 clear answers; 28 requests to change voters; 521 statuses with an unresolved site; and
2,253 and 20,208 publishes that got a 429 and a 507. Its slowest `safety` message to a healthy robot took 344 ms. The fleet has only 28 nodes on fast links, so that says little about P5.

## Defects

**A false gap notice (P4).** A robot got message 508, a notice for 1 to 508, and then 509, the first message of a new leader. A later message was
purged, so the relay looked for a purged range before 509. That range ended at 508 of the new epoch, which sorts after 508 of the old one, and its
empty range of sequences was taken for a restart at 1. The notice also enters the cursor, so a wiped node would refuse those messages.
The relay now sends no such gap, and the inbox skips one that ends at the application's own sequence.

**A client that stayed on a dead gateway.** After the machine was destroyed, each 410 took 500 ms, since only a success changed the preferred gateway. 89a2f72 fixed that.

## Reports that were not defects

- **Wide gaps.** A device lost its disk and was away beyond `history`, across a cold start. Its notice started before the application's position,
  mostly at 1. P4 permits that, and the node cannot tell a cold start from lost history, where a trimmed notice would hide messages.
  `once_in_order` now accepts it under those three conditions together. Runs 2 and 3 still report all their false gaps.
- **Late deliveries.** One message took 7.8 s while a cold start waited for a voter that was cut off. The record had ended the power loss when the machines
  started. It now ends when they reach each other.
- **An early clear.** In a run with the planted defects below, three zones were clear 52 to 57 ms before a robot read the closure. The fastest delivery
  to that one machine had grown from 36 to 69 ms over 30 minutes, so its clock was ahead by more than the assumed 50 ms. The clocks were set before run 7, and the limit stayed.

## Can it fail?

`TestEachRuleFailsOnACorruptedRecord` has 41 corruptions, at least one for each rule. A build without the sync of a robot's inbox and of the files of `receive`
had no violation in a run without a power loss. With one, it violated `receipt_on_disk` 20,609 times and `payload_intact` 2,533 times.
