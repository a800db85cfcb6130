# A reused member index gave a false receipt (REVIEW-1, PROCEDURES-1, PROCEDURES-3)

A model review of the design, and a model tester of the operator's procedures, made site a lose enrollments while site b was unreachable,
by a forced recovery or by empty disks. A robot that never ran was then `delivered` in b, on the receipt of another robot with its index.
Two rosters with one version never converged, and a lost roster with a higher version undid confirmed changes.

**Cause.** Rosters were ordered by version alone, and receipts name members by index alone.

## Rejected designs

| Design | Reason |
|---|---|
| Refuse enrollments until every site has answered | Empty disks cannot be told from a first boot, and a lost site would block for good. |
| Put the epoch into the version | One label after a start from empty disks would discard every enrollment that gossip still has. |
| Skip more indexes | No count is enough, and a cold start cannot know that it must skip. |

## Fix

- Gateways exchange checksums. One that meets a roster which its own does not supersede keeps it on disk, honors its removals and revocations, and sends it to that site's voters.
- The site's ledger merges it. Its own members keep their indexes; it adds the removals, revocations, zones and further indexes. From a higher version it
  also takes the voters, and the labels and settings that it has not changed since its last resumption.
- Another site's ledger refuses the pending messages of a replaced member as `removed`, keeps its name for peer lists, streams and the audit log, and counts no claim of the successor for earlier messages.
- A receipt can overtake a roster. Each relay therefore sends 32 bits of a member's key before its first fact about it, and the receiver drops claims that do not match its roster.
- The successor was also handed the lost member's messages. Records cannot name a roster, since released relays parse and hash them. A `FeedRoster` now precedes them,
  with the fingerprints of the origin's roster and the replaced indexes. A relay offers nothing of that feed to an index whose fingerprint differs, and nothing that precedes its replacement.
- A message that was accepted before the replacement and frozen after it is for the successor. The ledger lists those. It had ignored their receipts, so they stayed `pending`.
- An answer could select a member whose roster never reached the sender's ledger, which then saw no replacement. Ignoring such answers was tried: a verification then never learns of a further member,
  and `TestUnverifiedMessagesAreArchivedAndKeepTheirAnswers` hung. Waiting for the roster would delay closures after each enrollment. An answer now has the fingerprints that the caller lacks.
  Its ledger keeps them until a roster has those indexes, and uses them in the `FeedRoster`, for claims and for later answers. That costs 5 B for each such member in a publish.
- A receipt of the lost member was listed under the successor's name if the answer had a higher version than the imported roster. Former names now depend on sequences, and the answer's sum of keys covers optional targets too.

## Cost

The fingerprints take 5 B for each member, [once for each link](feed-roster-delays-slow-relay.md). At first, blocks of members shared a sum, which took about 200 B.
A model tester then showed that a relay with a shorter roster withheld every message from healthy robots in the last block. `TestOnlyAReplacedMemberIsUnmatched` covers that.

Up to 5 bytes for each member, link and class, once. The first receipts of a new member wait up to 2 s if a relay on their path lacks its enrollment.
A ledger keeps the names of replaced members for good.

## Open

- The successor is still handed a message of the lost member if it passes a relay of an earlier release.
  `tools/bug-check/review1_successor_gets_lost_members_message.py` is the expected failure. With an upgraded relay, it holds.
- A relay other than a gateway keeps a lost roster until the site's version exceeds it. Until then it honors later removals, but serves the lost member, whose receipts do not count and which grows stale, and not the successor.
- The lost history's own audit events name members by the current roster.
- A relay of an earlier release sends no fingerprints for its devices.

**Tests.** `TestSuccessorGetsNoMessageOfAMemberWhoseRosterNeverLeftItsSite`, `internal/ledger/replacements_test.go`,
`TestSuccessorIsNotHandedTheMessagesOfTheLostMember`, `TestSuccessorGetsAndConfirmsAMessageThatIsFrozenAfterTheReplacement`, `internal/relay/feedroster_test.go`,
`TestRostersOfALostAndANewHistoryAreMerged`, `TestRunningSuccessorDoesNotConfirmForTheLostMember`, `TestRelayWithALostRosterHonorsALaterRemoval`,
`TestSuccessorAtAnIndexConfirmsNothingForTheLostMember`, `TestClaimsCountOnlyForMembersThatBothRostersHave`.
