# Model review of the last changed checks

A model that wrote none of them reviewed the checks that changed with histories, the key lock and stated cursors, at `9b341d10`.
It mostly read. It also ran three seeds, one system test and the client's tests with mock servers, with temporary edits through `go -overlay`.
No change hides an unlisted bug of the product.

## A clone beside an outage

The question was whether the original robot had a lease while its zone was clear. The checker cannot answer that for these runs:
its exemption calls `checkLease` for a zone's clearance, but **checks nothing for a message's clearance**, and 13 of the 15 exempted answers are of messages.
So the simulator printed the original's readiness and staleness at every step. `max_staleness` is 2 s in all three runs, and no robot has a stop guarantee.

| Seed | Original last current at | Its lease ends at | Earliest exempted request | Exempted answers |
|---|---|---|---|---|
| 7100979 | 0.435 s | 2.435 s | 8.151 s | 2 of a zone, 3 of a message |
| 7101833 | 2.060 s | 4.060 s | 11.000 s | 5 of a message |
| 50438 | 3.204 s | 5.204 s | 14.300 s | 5 of a message |

Each original stayed `ready`, but was never current again before the end of its run: not after the outage, and not after its pause.
The invariant holds with a margin of at least 5.7 s. In 50438 the clone was already off when the zone became clear. Its earlier receipt counted.

## Weaker, and justified

| Check | Justification | What it no longer detects |
|---|---|---|
| Checker, `hasUndetectableClone` | A key is a lock, and the original has no lease | An original with a lease during a message's clearance. Only `TestCopyClearsNoZoneWhileTheOriginalMayStillBrake/message` was found to cover that. If the clone ends before its detection time, any later silence of the original qualifies. |
| Checker, `history_lost` | A recovery with an empty disk cannot prove that it lost nothing. The exemption admits only a failure, and never a receipt. | A needless failure of a message for a remote zone, after a recovery with every original disk |
| zone-check, `clone_blocks` | It forbade a clear answer from the clone's readiness on, and now allows one for 4 s. Safety rests on the lease, which `clear_means_known` and `no_motion_when_clear` check. | Its named cover, `one_machine_has_permits`, is no promise: permits overlapped with a `max_staleness` of 6 s |
| zone-check, `p4_once_in_order`, after a loss of history | Such a loss causes `passed` notices | After any loss, every `passed` notice is accepted, whatever its sender and range |
| `restartWithoutWAN`, 300 ms before a wipe | An empty disk counts in no cold start | It changes the fault: no test has a recovery without the WAN beside a wiped robot that lacks a remote `safety` message. See below. |
| `TestAcceptedMessageSurvivesPowerLossAndALostMachine/both`, `TestSummaryCopyThatMissedAnExpiry...`, and the two recoveries of `4454d43b` | The same rule. Faults and assertions are unchanged. | An unattended start, which is no longer promised |
| `TestZonesSurviveASnapshotAndAColdStart` | The confirmation moves the last command past the braking time. A cold start cannot count later time, so it waits longer, which is safe. | Nothing that is promised |
| Tests with one mock gateway (`29b9b4e6`), and that of `Retry-After` | One address now gets copies. `route_test.go` tests them. | How copies interact with these tests' subjects |
| The two tests of `messages resend` | The refusals that they expected were removed on purpose. The 412 for other content remains. | |

With the original fault of `restartWithoutWAN`, a recovery and a resume, all three gateway cases confirmed the closure in time, kept the robot unready,
and made it ready once the WAN returned. They then failed in `listDurableMessages`, which knows no digest of the history's marker. That variant should become a test.

With the former 20 ms, and 100 ms for `Retry-After`, one client test failed: a copy of the cancelled publish arrived before its cancellation. That order is correct.

## Weaker because of a bug

The exemptions of `p4_once_in_order` and `p6_accepted_is_saved` for omitted messages accept [`omitted-last`](../../docs/known-issues.md).

- **Trigger:** a commit has ranges in two epochs of a sender, and omits the last messages of the earlier one, which this start has handed over.
- **Cause:** `statement.addRanges` marks everything between the epochs as `bypassed`. `findPassedClaim` consults `isRead` only for a message without a disposition.
- **Effect:** the program gets a `passed` notice for a message that it has read. An unconfirmed peer becomes `refused`, with a false detail about a lost history.
  A confirmed one is withdrawn, which ends the message's clearance. No receipt is invented.
- **Possible fix, not tried:** let `findPassedClaim` treat a read entry that is `bypassed` as unstated.

Both exemptions cover every omitted message, and not only those at the end of an epoch. So zone-check no longer tests that an omitted message counts as skipped.
They should be deleted with the bug.

## As strict

- zone-check's `p2_counts` is still an equivalence, and `p6_accepted_is_saved` still requires `complete` at the end.
- The two planted defects with a rollback keep their mutation, rule and seeds. The unmodified product runs both variants.
- `TestFormerLeaseLastsForTheLongestMaxStalenessAlsoInASnapshot` expects a longer wait.
- The other rows of [proxies](../decisions/proxies.md) change only the setup, or turn expected failures into tests with the same limits.
  The mocks that pass `Kernwick-Answer-To` were not read one by one.
- The commit of [reported state](../decisions/reported-state.md), `89e669d9`, removes no assertion about presence.
