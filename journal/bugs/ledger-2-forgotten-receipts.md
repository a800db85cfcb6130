# Devices and relays forgot receipts that the ledger never got

Four model testers (ledger, history, relays and zones) found it: LEDGER-2, HISTORY-3, RELAYS-4 and ZONES-14. When one sender's messages formed more than 64 runs on a robot,
committed messages stayed `pending` and then expired, were never `applied`, or were not confirmed again after a restart, so that a zone stayed blocked.

No claim is acknowledged. A device kept 64 runs once it had sent them, even while detached. A relay kept 1,024 claims per sender and 32,768 per session, and none after the link closed.

## Fix

- A device drops a run only when a relay says that its messages are purged. The notice is a Gap for a resolved range with the detail `purged`, which released devices ignore.
  It names ranges, so that one long retention does not pin all later runs.
- A relay moves claims beyond its limits to an archive, which the number of messages in its feed bounds. It repeats them [at a bounded rate](devices4-2-claim-replay-overloads-site.md).
  If it had to drop claims because it lacked the feed, it closes the link once it has the feed, and the device repeats them.
- A relay keeps repeating the claims of a closed session, without an incarnation, if the device may have forgotten some. It drops them when the member is a duplicate.

- The C leaf kept 16 claims of a sender. It now moves each full list to a file of its own, repeats those after the latest lists, and deletes one at a purge notice. That costs two syncs for 16 runs. Test: `KeepsEveryClaim`.

## Robots on released binaries

They still forget. A relay of their own site therefore writes each claim to `claims-ID.log` once 6 later ones of that sender have arrived, and repeats it after its own restart,
unless the member has become a duplicate or its index has another key. It writes once a second, and nothing waits for that.
It sends the same content to the neighbor with the next index, which stores and repeats it too. The threshold was 24 at first, which the released C leaf does not keep.

Their receipts are still lost if both relays lose their disks or stay down, or the first crashes within that second, before either reaches the ledger, if they commit while detached, or if a new start must confirm again.
`TestReceiptThatAReleasedRobotHasForgottenIsRecovered` is an expected failure. Once no relay has a claim, wire format v1 cannot recover it:

- Take two robots, of which one accepted message 1 and the other's decoder refused it, and let both commit 64 further runs. A relay can send an inbox only Offer, Gap, Registered and chunks, and chunks need a Want.
- The inboxes of both releases were run through both histories, and then got a new link, a registration, two offers and a gap of each reason for every sequence, and all of it again after a restart.
  With 65 and with 200 runs, their 662 and 2,012 answers were equal byte for byte. With 64 they differed. The code agrees: a resolved Offer or Gap is answered from the kept runs alone, and the payload is deleted.
- So `delivered` would be a false receipt for one robot, and a decoder's refusal for the other. A copy under a new ID would hand the first application a message twice.
  Waiting in both, as `pending`, never ends, whereas the brief requires `expired` at the end of the retention.
- Nor can a relay prevent the forgetting. Only withholding offers bounds the runs: until the ledger has them, which stops deliveries in a WAN cut, and until the application has committed them,
  which lets a stopped application block `delivered`. A closure that must be confirmed at the next start would block its sender for its whole retention.

## Cost

A device holds about 60 B for each run of unpurged messages, and writes 10 B and the detail for each in every [full checkpoint](devices4-6-checkpoints-rewrite-every-run.md). With a relay of an earlier release it drops none.
A relay holds 8 B for each archived claim, and each distinct old claim with its set of members in memory and on disk. The copy doubles that, and the replays of those claims.

Tests: `TestClaimsAreKeptUntilTheirMessagesArePurged`, `TestEveryClaimOfAnUnpurgedMessageIsReplayed`, `TestClaimsThatADeviceMayForgetOutlastItsSession`, `TestDeviceLearnsWhichOfItsClaimsArePurged`,
`TestOldClaimsOutlastARestartOfTheRelayUntilTheirPurge`, `TestStoredClaimsOfADuplicateOrReplacedMemberAreDropped`,
`TestOldClaimsOutlastTheLossOfTheirRelayDuringAWANCut`, `TestNeighborRepeatsTheClaimThatACLeafHasForgotten`.

## Model review

A model review that did not write the argument read the code, and ran nothing. The fixes are untested.

**The argument holds once the robot and every relay have forgotten a claim.** "Nor can a relay prevent the forgetting" does not cover keeping the claim on relays.

- **A relay crashes before its write, or is lost:** withhold only those offers that could push a claim beyond 64 runs before two relays of the site, or the ledger, have it durably (`relay/offer.go`).
  That waits for local disks, and not for the WAN or the application. Cost: a sync and a local round trip for up to 63 offers of such a sender, and a fallback for a site with one working disk.
  The copy was built, and the withholding was not: a relay cannot tell which devices forget, so a closure to any device could wait for two disks.
- **A commit while detached:** the argument holds for `applied`, since a later claim does not tell a committed message from a released one.
- **A new start must confirm again:** the argument holds for that message, but the zone need not stay blocked. A new closure is the robot's latest run.
  The clearance could name this cause, so that the sender publishes again (`ledger/clearance.go`). Cost: one more cause in the API.

## No relay can recover a commit while detached

Two robots get the same runs and detach. One application commits all. The other releases message 1, and commits the rest. Only the first has applied message 1.
The inboxes of both releases were run through both histories. They then got a new link, a registration, two offers and a gap of each reason for every sequence, and all of it again after a restart.
With 65 and with 200 runs, everything that they sent from their first Attach on was equal byte for byte. With 64 it differed. No storage on relays helps, and `applied` would be false for one robot.

## Failed attempt: withhold offers until the claims are on the relay's disk

The prototype wrote the claim files on each tick, and kept a sender's unresolved offers plus unwritten runs below 52. In the simulator, a backlog of 2,000 runs took 11.45 s with and without it.
But while the relay's disk hung for a minute, a closure behind 100 runs took 58.9 s instead of 0.4 s, on a robot that forgets nothing. One fault would thus stall a zone, to save receipts that only several faults lose.

## Failed attempt: the same with a timeout

A second prototype counted only the gaps that the relay sends, so that other senders paid nothing. It withheld offers at 52 runs that were not on the disk, wrote on each tick, and had a timeout of 1 s.
A returning robot got a closure behind alternating usable and unusable messages. Each figure is one run in the simulator, with healthy disks.

| Robot and backlog | No limit | 52 runs, pipelined | 52 runs, one batch at a time | 4 runs, pipelined, as the C leaf needs |
|---|---|---|---|---|
| 10 Mbit/s, 100 runs | 0.37 s | 0.42 s | 0.51 s | 3.1 s |
| 10 Mbit/s, 2,000 runs | 3.3 s | 8.0 s | 6.9 s | 57 s |
| 1 Mbit/s, 2,000 runs | 11.5 s | 13.1 s | not run | 74 s |

A relay cannot tell the second release from this one, so every such robot would pay that at each return, without any fault. The timeout does not help, since no single wait reaches it.
The gain would be missing receipts, never wrong ones, of a relay that crashes within that second while the ledger is unreachable. A decoder's refusals would stay uncovered, because the relay cannot foresee them. It was undone.

## Model review of the final argument

**The proof for a commit while detached holds,** since the released robot sends the same bytes in both histories. The crash before the write and the link that closes after a start are not proved.
The reviewing model did not write the argument, and ran nothing for it.

## Failed attempts for a link that closes before the registration

| Prototype | Result |
|---|---|
| Store the claims of an unregistered start | `TestClaimsOfARefusedMachineAreNeitherReportedNorKept` and `TestClaimsWaitForTheRegistration` failed. The relay's roster may lack a binding, so a copy's claims would become receipts. |
| Send no offer until the registration, so that no run displaces another | `TestRobotThatRestartsWithoutItsLedgerConfirmsOnceThatReturns` failed: a robot that restarts while its ledger is down gets no message at all. |

The second could be limited to robots without extensions, which would then lose messages instead of receipts. With a timeout it would not cover an outage, and a usual registration is too short for 64 runs. Both were undone.

## Status

Fixed for robots of this release. For released ones it is proved for a commit while detached and for the loss of both relays' copies, and two attempts failed for a crash before the write.
Two more failed for a link that closes just after a start.

Fixes left to try: withholding that resumes at the end of each write instead of on a tick. It would cost less, and cover only the crash.
