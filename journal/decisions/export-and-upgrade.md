# Upgrades and backups through one export

## Problem

The state machine had three sets of rules, so that voters of three releases could share a log. Seven known issues came from that:
K17, switch-1, t-ops-5, t-ops-7, REVIEW-1, batch10-4 and upgrade5-6. With one rule set, no live code can replay an old log, and the
data of three releases must still survive. A site also had no backup: a copy of a voter's directory is a rolled-back disk.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Who replays an old log? | The commit `a102d81a` with six added files, built by one script | A copy in the tree: up to 9,300 lines that drift with every shared package |
| What does it write? | Explicit records in a package that imports nothing of Kernwick | The live snapshot: the converter would change with each live field |
| Unknown records | Refused | Skipped: an older release would unpark a robot without a word |
| How does the file travel? | Steps of at most 256 KiB, each repeatable, driven by the command | One HTTP stream each way: it fits neither the client's hedged attempts nor a proxy's body limit |
| Where is it imported? | On every voter, beside the old log, before the charter | On one voter, with Raft's catch-up for the rest: the state would have one copy when the history begins. As ledger commands: a half-imported history would need a phase of its own. |
| Payloads and audit files in an upgrade | They stay in place. Only what a voter lacks is copied. | Through the command: the outage would grow with up to 16 GiB of payloads and 128 GiB of audit events, which each voter already has |
| Which logs are converted? | All, in parallel | Only the best: a second command to read positions, and no comparison of states |
| A backup's state | A snapshot view, restored in a job into a private state | Reading the live state in the core: it reads every page, and closures would wait |

The import archives messages as it reads, with the smallest `message_cache` of the voters. Each voter's own value would give them
different pages, and an archival is replicated state.

## Holes in the first plan

| Hole | Closed by |
|---|---|
| The new process refers to no payload until the import, and a relay deletes such payloads after 60 s | A gateway that awaits an upgrade keeps everything that it had at its start |
| A message expires during a long backup, and its payload is deleted | The leader keeps what its replica releases while the session lasts |
| The last audit events exist only in the log's tail | The converter derives them, and the import adds those that a voter's files lack |
| A voter restarts between its import and the charter | It refuses a charter whose import this process has not prepared |
| A repeated command converts the old logs again after the new history has accepted messages | Refused once any voter has an entry of a numbered history. If all directories were restored, the fleet directory shows it. |
| A backup or a directory of another fleet has the same site name | The import compares the first member's key |
| Positions end, so a display that no feed reports left every `zone=` selector | The last zones are exported, and serve only selectors |
| The first export lacked a roster's duplicates, whose receipts would have counted, and the history's marker, which would never have expired | Both have keys. A test now fills every field of a roster and of the zones, and imports it. |
| An earlier release dropped a member from the roster (switch-1), and an enrollment took its index and receipts | The converter fills such indexes with removed members |

## Wrong guesses

- An import with archival seemed to have to reproduce each feed exactly. It does at first. Later, archived messages expire before recent
  ones, so a Purge can cover another expired message that waits in a backlog. Archival by the leader does the same.
- An export of an import differed in 1 of 1,452 random histories, in the order of one message's refusals. The exporter now sorts them.
- A running robot seemed certain to reach its new history at once. In 5 of 5 runs from `77f2f04`, the robot of a one-gateway site was at a gateway of a
  site that was not upgraded: that release rotates while no relay is current, and skips the one it leaves for up to 60 s. Nothing on the
  gateways can shorten that, and the resume rightly refuses meanwhile. The test and the manual now wait for it.
- A restore sent payloads before the state's first bytes had left its buffer, so the voter had no session yet.

## Closures during a backup

`BenchmarkBackup` backs up 204,000 messages of 1 KiB under 150 messages and 30 closures a second. A second fleet without a backup gets the same closures.
Each row is one run on a shared machine, so only the large difference means anything.

| Order of the payloads | Backup | Closure p50 (control) | Closure p99 (control) | Peak memory of a voter before, after |
|---|---|---|---|---|
| By digest | 63 s | 72 ms (10) | 198 ms (32) | 348, 455 MiB |
| As their messages | 18 s | 9 ms (7) | 25 ms (30) | 377, 450 MiB |

The payload index is paged in order of arrival. In digest order, most of the 256 lookups of a step loaded a page, in the core. A restore used the same list.
The leader still reads the bytes of a step in the core. These runs had them in the page cache; a cold, slow disk was not measured.

## Other addresses

A roster changes only through a running ledger, so a restore cannot start on gateways that the backup does not name. A charter with new members would be a second
way to enroll. Instead one old identity runs at any address, restores alone, and hands over with the usual commands. That works because a leader dials its new voters.
`TestBackupRestoresASiteAtOtherAddressesAsTheManualSays` runs the manual's commands.

## What remains

- Old copies of all voters' directories, with no newer roster on a voter and no record in the fleet directory, upgrade as if current. The
  hold and the operator's check of the closures are the only defence.
- Diverged voters are noticed only if their logs end at the same entry, and their counts of messages, roster versions or audit events differ.
  Otherwise the best log decides. Either way all voters get one state.
- The time and memory of an import were not measured at the limit of 2 million messages.

## Changed checks

| Test | Now |
|---|---|
| e2e `TestRollingUpgrade` | Mixed releases no longer link. `TestUpgrade` kills a loaded fleet of each release, and upgrades it site by site under running robots and a C leaf. It also keeps one voter on the release, which must count as down (K17, REVIEW-1, batch10-4, upgrade5-6). Its replacement of a leader and its recovery moved to `TestReleasedDataMovesToPagesAndOpensAgain` (a wiped voter) and `TestBackupRestoresASiteWithTheCommands`. |
| `TestGoldenDataDirectoriesOpenWhole` | Restored through the converter, with two more archives. It no longer compares the digest of a roster's encoding, the ledger's roster version and totals, or incarnations, which a new history changes. It counts the filler messages instead of the totals, and skips the audit events with which the converter adds settings. |
| `TestGoldenSafetySummariesNameTheMessagesOfAnUnreachableSite`, `TestReleasedDataMovesToPagesAndOpensAgain` | Restored, with an upgrade first. The second wipes its voter after the power cut, since a cold start needs every original disk. |
| `TestRostersAreReadFromAReleasedSnapshot` | Live code reads no released snapshot. `TestBackupOfAnotherSiteOrFleetIsRefused` covers a foreign ledger, which only an import can start. |
| The expected failure of t-ops-5 | `TestOperatorChoosesBetweenDivergedVoters` |
| The expected failure of t-ops-7 | `TestReleasedLedgerStartsOnlyByAnUpgradeAndIsThenHeld`, `TestUpgradeWithEvidenceOfALossNeedsConsent` |
| The expected failure of switch-1 | The converter's `TestDroppedMemberKeepsItsIndex`, and `TestUpgradeWithEvidenceOfALossNeedsConsent` |
