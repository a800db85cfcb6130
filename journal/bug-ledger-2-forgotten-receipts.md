# Devices and relays forgot receipts that the ledger never got

Four model testers (ledger, history, relays and zones) found it: LEDGER-2, HISTORY-3, RELAYS-4 and ZONES-14. When one sender's messages formed more than 64 runs on a robot,
committed messages stayed `pending` and then expired, were never `applied`, or were not confirmed again after a restart, so that a zone stayed blocked.

No claim is acknowledged. A device kept 64 runs once it had sent them, even while detached. A relay kept 1,024 claims per sender and 32,768 per session, and none after the link closed.

## Fix

- A device drops a run only when a relay says that its messages are purged. The notice is a Gap for a resolved range with the detail `purged`, which released devices ignore.
  It names ranges, so that one long retention does not pin all later runs.
- A relay moves claims beyond its limits to an archive, which the number of messages in its feed bounds. Each replay repeats 1,024 of them in turn.
  If it had to drop claims because it lacked the feed, it closes the link once it has the feed, and the device repeats them.
- A relay keeps repeating the claims of a closed session, without an incarnation, if the device may have forgotten some. It drops them when the member is a duplicate.

- The C leaf kept 16 claims of a sender. It now moves each full list to a file of its own, repeats those after the latest lists, and deletes one at a purge notice. That costs two syncs for 16 runs. Test: `KeepsEveryClaim`.

## Robots on released binaries

They still forget, so their receipts are lost if the relay restarts before it reaches the ledger, if they commit while detached, or if a new start must confirm again.
Wire format v1 cannot recover those. Take two robots, of which one accepted message 1 and the other's decoder refused it. After 64 further runs their disks, Attach and claims are equal,
and both answer an Offer or Gap for a resolved message with their last claim only. Inferring `delivered` would be a wrong receipt for one, and `refused` for the other.
Withholding offers until the ledger has the receipts would stop a site's deliveries during a WAN cut. `TestReceiptThatAReleasedRobotHasForgottenIsRecovered` is an expected failure.

## Cost

A device holds about 60 B for each run of unpurged messages, and writes 10 B and the detail for each in every checkpoint of that sender. With a relay of an earlier release it drops none.
A relay holds 8 B for each archived claim.

Tests: `TestClaimsAreKeptUntilTheirMessagesArePurged`, `TestEveryClaimOfAnUnpurgedMessageIsReplayed`, `TestClaimsThatADeviceMayForgetOutlastItsSession`, `TestDeviceLearnsWhichOfItsClaimsArePurged`.
