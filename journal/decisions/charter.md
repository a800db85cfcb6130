# A history has an identity

**Problem.** Empty or restored voters began a ledger by themselves, and two ledgers that met chose a winner by wall
clocks, ages and counts of recoveries, and then merged their rosters. K1, t-history-2, t-history-3, t-core-4, clocks-1
and operations2-1 were all cases in which that guess was wrong. A voter cannot tell a first boot from a lost disk.

**Decision.** Only an operator's command begins a history. [The ledger](../../docs/internals/ledger.md#histories) has the rules.

| Question | Choice | Rejected, and why |
|---|---|---|
| Where the number lives | In the high bits of epochs, terms, roster versions and incarnations | A new field, which released devices would not compare |
| The number of a start | Always 1, so that a second start conflicts with the first | The next number: an outdated fleet directory would silently replace a running site |
| Who plans | The called gateway, from a survey | The CLI: it would need every gateway's API, and the simulator a second implementation |
| Moving a log aside | The charter file names the live log, so one atomic write does it | Renames, which a power cut can interrupt |
| Equal numbers | Both stop until `sites recover --source` | Choosing by ID, which loses closures unnoticed |
| Lost rosters | Only removals and revocations return | The merge, whose special cases caused t-b28-1 |

The roster-version layout was checked by reading the three releases, which compare a 64-bit version, and by a unit
test of the encoding. No released device was run for it.

## What went wrong

- A damaged log stayed ineligible after a founding, and a corrupt snapshot silently rolled a sole voter back. Random
  consensus tests found both.
- A gateway sent the lost removals once. If its own superseded ledger answered, the later history never got them. It now repeats the call.
- Deleting the first-boot code also deleted the exemption of a removed voter from a cold start. A system test found that.

## What remains

- Two `sites start` at one time can conflict, and then need `sites recover`.
- Without the fleet directory, a later recovery can get a lower number than an earlier one that it does not reach (ledgerfixes-1).
- A rollback of a majority's volumes looks like a power cut until a witness arrives (K6). An excluded majority that keeps running is a fork (K8).
- A former sole voter on a rolled-back disk begins an epoch before it hears of the others, which halts them.
- A power cut in the milliseconds after a voter has joined needs `sites recover`.

## Changed checks

- Deleted with their mechanisms: the tests of rivals, forks, marks, witness overlap, missing sites, roster merges and
  edits, forced recovery in consensus, `consensus/golden_test.go` and `grown_group_test.go`, and
  `TestVoterThatOnlyTheRosterHasDroppedJoinsAColdStart`.
- The faults of `two_recoveries_test.go`, `rival_clock_test.go`, `rival_message_test.go` and `backup_generation_test.go`
  are in `histories_test.go`, which asserts the new rule.
- Tests that combine an empty voter with a cold start now run `sites recover`. `restartWithoutWAN` instead wipes its gateway after the cold start.
- `TestRestoredOrWipedRobotDoesNotLetTheOldMajorityClearAZone` passed, and is now an expected failure of K8: the
  rule `possible_fork` no longer discounts a wiped or restarted robot. A [model review](../reviews/histories.md) restored the rule and the test.
- `TestRobotNeverUsesTheZoneStateOfARestoredSoleVoter` and `TestRelayDropsAFeedThatTheRestoredLedgerDoesNotContinue` expect a halt, and recover.
- Sites start sooner in the simulator. `TestUnmarkedDirectoryOfAnotherRoleSiteOrFleetIsRefused` therefore waits longer
  for a relay list. `TestDownloadedSnapshotKeepsTheInlinePayloadsOfTheReplacedLog` uses the other follower; the first
  presumably lacks the entries after 10 ms, which was not confirmed.
