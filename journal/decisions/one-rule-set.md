# One rule set, and a relay protocol version

**Problem.** The ledger tested which of three releases' rules applied in about 150 places, and negotiated two switches between them. Relays of any release could link, so each new
meaning was encoded as something that an older relay ignored. Eight known issues needed mixed releases. The ledger's test fixture had no settings, so most unit tests ran under the
*first* release's rules: ten of them asserted behavior that no current site has.

## Options for the ledger

| Option | Result |
|---|---|
| Keep the switches, and move each old branch to a file of its own | A model review estimated 186 lines saved. Every later change would need a fourth rule set. |
| One replicated version with a table of migrations, as in etcd | Still replays old entries in live code, and needs a mixed period. |
| **Delete the old rules, and convert a released ledger with the code that wrote it** | Chosen. Each site stops once. |

The deletion was mechanical: a program replaced each test of the rules by a constant and folded it, and the dead code was then removed.
A fleet of the first release has no settings in its rosters. The command that installs such a roster carries the leader's configured settings, so no command ever sees a site without them.
The fields of a snapshot have their names as explicit CBOR keys. Numbers would be shorter, but parallel changes would choose the same number.

## The version

| Option | Result |
|---|---|
| A first message on the link | The link is up before the check, so every handler would need a state for "unchecked". |
| A new Noise prologue between relays | A mismatch is a failed decryption, with no name and no reason. |
| **A last field of both handshake payloads** | Chosen. Readers have always ignored further bytes, and the handshake hash authenticates them. |

The responder alone is not enough: a released responder ignores the field and accepts. The initiator therefore checks the reply, and never sends the packet that would establish the link.
There is no range of versions, since a range is what produced the disguised fields.

On real processes, three gateways of this release ran with six robots and one relaying scanner of each of `77f2f04`, `0865a17` and `a102d81a`. Each time the robots confirmed a `safety` message,
the scanner stayed `pending` and not ready, and the gateways logged it. After a restart with this release, on the same directory, it confirmed the message.
A robot of the first two releases dials no third relay while two answer, so it stays stale behind two released scanners. No gateway can change that, and the manual says to upgrade them together. That case was not run.

## Disguised fields

| Meaning | Was | Is |
|---|---|---|
| Settings, duplicates, former stop time | Revoked tokens with impossible IDs | Numbered fields of the roster. A first byte of 0 tells the formats apart, so released files open. |
| Fingerprints of members | A skipped receipt of epoch 0 | `Fingerprints`. Those of a site that the receiver does not know yet are now kept; before, its later facts were unchecked. |
| Hash of a feed | The head of a `Reset` of epoch 0 | `Reset.PrefixHash` |
| Request for retentions, request for routes | A `Resend` with an empty origin, or an empty key | Gone: both are always sent |
| Request for summaries | A `Subscribe` with an empty origin | `SummaryRequest` |
| Rejection of a pull | A chunk at offset 2^32 | `PullRejection` |
| A voter's bound of ledger time | A clock echo for an unknown run | Its own kind of message |
| A device's fallback, as evidence of a second site | A fake sender in an Attach, and a comment in `node.yaml` | Gone, since a charter lists the sites |
| Partial list, lost `safety` message | Special IDs in an Attach | Unchanged, since wire format v1 is frozen. `wire/attach.go` is the only code that knows them. |

A relay also stored each summary twice, once without retentions for `0865a17`. It now writes one log, and only reads the other.

## What stays, for released robots

| Code | Why |
|---|---|
| `relay/claimstore.go`, `replication/claimcopies.go` | A model review proposed to delete them. But robots of `0865a17` keep 64 runs of a sender, and no relay can request an earlier one. Without the store, a restarted relay replayed 0 of 100 claims. |
| `relayrole/partition.go`, `relayRemovalDelay`, `relay/senderbudget.go` | Those robots dial no third relay, can crash on a list without their primary, and list every sender. |

## Changed checks

| Check | Change | What covers its fault now |
|---|---|---|
| Ledger: `upgrade*_test.go`, `revision*_test.go`, `released_log_test.go`, `released_switch_test.go`, `nonces_released_test.go`, both `earlier_voter_test.go`, `clearance_known_bugs_test.go`, and single tests whose names mention a release, the upgrade, the switch or the revised rules. API: `released_nonce_test.go`, `voters_upgrade_test.go`. Three scripts of `tools/bug-check` with released scanners. | Deleted | The situations cannot occur: `TestRequestOfAReleasedRelayIsRefused`, `TestAcceptingReplyOfAReleasedGatewayIsRefused`, and the converter's tests for stored data |
| `TestCopyWithTheOtherNonceIsReplayedDuringAnOverload`, `TestResumedLedgerRegistersNoStartRightBeforeItsSettings` | Deleted | A call has one nonce. `TestLedgerWithoutGenesisSettingsBeginsWithThoseOfItsFirstLeader`. |
| The four system tests that opened a released data directory in place | Deleted | The tests of `sites upgrade` |
| `settings.snapshot`, `archive.snapshot`; `archive.pages`, `cbor-schema.txt` | The first two are deleted, and the others recorded again | Only the schema and the round trips. No golden file has the bytes of a whole snapshot of version 4. |
| `TestClearanceNeedsTheCurrentIncarnation` | Waits until the start is proven | The planted defect "clearance ignores restarts". My first version waited too late, and that defect survived it. |
| `TestClearanceIsBlockedByRemovedRefusedAndUntargetedRobots`, two tests that enroll a name again, `TestForcedRecoveryInvalidatesPositionsAndSkipsIndexes` | Assert the current rules, which are stricter: `off_site` is needed, and epochs are skipped | Themselves |
| `TestLabelsChangeLaterTargetsOnly`, `TestRejectedPublishConsumesNoSequence`, `TestCapacityKeepsAReserveForSafety`, `TestOnlySitesThatMayHaveTargetsAreResolved` | Name their site or carry the other site's answer, because a site that has not answered may have targets. The rejection for an unread site is gone. | Themselves |
| `TestRosterWithSettingsKeepsItsBytes` | Replaced | `TestRosterKeepsItsBytes`, `TestReleasedRostersOpenWholeAndSurviveTheCurrentFormat` |
| `TestClaimWaitsForASummaryCopyOnlyIfANeighborCanConfirmIt` | Lost its cases of earlier releases | `TestClaimWaitsUntilANeighborConfirmsASummaryCopy`, which also asserts the report |
| `TestRelayOfAnOlderReleaseGetsNoRouteAndIsOnlyAParent` | Its neighbor is now a gateway of another site, the only one that announces no route | Itself |
| `TestStoredSafetySummariesKeepTheFormatOfTheSecondRelease` | It protected a downgrade, and is replaced | `TestSummariesInTheReleasedRetentionsLogKeepTheirEffect` |
| `TestOnlyAFallbackFromWriteCountsAsIssued`; the C leaf's `NamesItsFallbackGateway` | Deleted with the site witness | `TestReleasedFileWithAFallbackCommentKeepsItsRelays` for the stored file |
| The command line's `voters_upgrade_test.go`, and the first release's cases of `TestNewSiteBorrowsConnectedGatewaysFirst` | Deleted | A gateway of that release is refused, and so is never connected |
