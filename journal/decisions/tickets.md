# Tickets order calls

## The problem

A call did not say what its caller had seen. The ledger guessed from a wall-clock time in the call ID, from a gateway's estimate of the
arrival, and from readings of ledger time with a tolerance of 250 ms. Each guess had a delay or a clock error that undid a later change
(REVIEW-2, CONNECTORS-1, clientfixes-1, order-1), executed a purged publish again (t-core-3), or starved a change (limits-4). A stream
without a token guessed from detected losses where to resume (REVIEW-5).

## Options

| Option | Result |
|---|---|
| More rules for clocks | Tried for three releases. Each pass found further cases. |
| Sessions with sequence numbers, as in RIFL | Orders the calls of one client, but not those of two processes, and needs leases for its table. |
| A version per resource, with `If-Match` | Covers the order, but neither a copy after its result is forgotten nor the age of a measurement. |
| **A ticket: epoch, index, last message, and ledger time** | Covers all three with one token. Chosen. |

With the [position register](position-register.md), the change removed 2,199 lines outside tests and added 1,133, beside about 480 in new packages and files that preceded it.

## Where the proposal changed

- **The index is a counter in the state, not Raft's.** A recovery or an import begins another Raft log, and stored indexes must stay below new tickets.
- **The epoch is the leader's.** My first version used the ledger's epoch. A recovery can commit the tail of a deposed leader, whose indexes the successor
  gave to other commands, so a stream resumed past sequences that had become other messages. `TestSenderWatchIsRewoundByTheRecoveredTailOfADeposedLeader` failed with it.
- **A sender's floor is a message number.** A message does not store its index. The index of the purge would refuse every call in flight of a busy sender.
- **A replay needs a result.** Its ticket follows the message, so the purge puts no floor above it. It records a 410, which the key overrides until the purge.
- **A 412 is not recorded.** Indexes only rise, so each copy gets it anyway, and a repetition with a new ticket may keep its call ID.
- **Labels have an index each, and a removal follows only the enrollment.** One index per member left limits-4 for labels and off-site removals, and let a label
  that changes every second refuse each immobilization. A removal needs no key parameter this way.
- **Only removals raise the index of unknown names.** Otherwise parallel enrollments would refuse each other.
- **Labels, voters and a plain removal may lack a ticket.** They can neither clear a zone nor revive a key, so scripts keep working. The Go client sends one, which
  it gets with the value `fetch`, since only a gateway knows the site of a name.
- **`cancel=true` stays for a publish, a close and a release.** I expected the three retry rules to replace it. They suffice for a client that never gives up. But a request
  that gateways reject without the ledger never gets a final answer, so repeating it [blocks its sender](../bugs/clients-3-blocked-sender.md), and repeating an abandoned
  64 MiB patch would hold up the next closure. Every other route lost it.
- **A stream without a ticket starts over** if it would skip anything. Honouring `first_sequence` in a site's first history would keep REVIEW-5 for rolled-back volumes.

## The Go client's publishes

Any earlier ticket is safe, so a publish uses the last one that its site has sent. Other priorities fetch one if that is over a minute old. A `safety` publish waits only if the client has none; at first it never did, which a [model review](../reviews/tickets.md) changed.

A 410 does not say whether the ticket was old before the call, or a copy of this call was purged. The client takes a new ticket only if the call is under 1 s old and younger than its retention, and otherwise
reports an unknown outcome. I first retried whenever no other copy was known, but a proxy can make copies that the client does not know.

## Checks

`lab sim --random` now delivers a quarter of the successful changes again, up to 10 s later. 1,500 runs from seed 1000 had no violation. Without the table of results,
58 of 100 runs fail. `lab/mutation` has 11 defects of tickets and positions, each of which fails a package test.

## What remains

- A `safety` publish whose ticket a purge has outdated costs a second round trip. That needs another process on the same sender, and no answer from the site for `history`.
- A person's statement precedes its ticket by up to 3 s, and a move in that time does not refuse it.

## Changed checks

| Deleted or changed | What covers its fault now |
|---|---|
| ledger: all of `call_order_test.go` and `call_reading_test.go` (calls with clocks that lead or lag, or with readings, delayed past a change, a start or a move) | `TestCallFromBeforeALaterChangeIsRefused`, in which no clock advances; `TestOnlyACallThatCanClearAZoneOrReviveAKeyRequiresATicket` |
| `TestChangeOfVotersFromBeforeAForcedRecoveryIsRefused` | `TestTicketOutlivesAFailoverButNoRecovery` |
| `TestLabelChangeIsNotOvertakenByAChangeOfAnotherLabel` (limits-4) | `TestChangesThatCommuteDoNotRefuseEachOther` |
| `TestDelayedCommandWithoutACallTimeChangesNothing`, `TestOtherCommandsEvictNoResultOfAnUndatedEnrollmentOrRemoval`, `TestUndatedImmobilizationsEvictNoResultOfAWithdrawnOne` (REVIEW-2), `TestEvictedCallOfAClockThatIsAheadRefusesNoCurrentCall` | `TestEvictionRevivesNoWithdrawnImmobilization`; `TestDelayedCopyOfAnEvictedCallIsRefused`, which gained an enrollment and a removal |
| `TestDelayedCopyOfAPurgedPublishIsRefusedByALeaderWithASlowClock` (t-core-3), `TestPurgedCallFromTheFutureRefusesNoCurrentCall` | `TestDelayedCopyOfAPurgedPublishIsRefusedWhateverTheWallClock`, `TestDelayedCopyOfAPurgedPublishIsRefused`; api: `TestCopyOfAPurgedPublishOfTheGoClientIsRefused` |
| `TestDelayedCloseAndReleaseWithoutACallTimeEndNoNewerClosure` | Renamed, with `WithoutATicket` |
| `TestResumedSenderWatchReportsReusedSequences`, `TestSenderWatchFromTheFirstSequenceOfALostHistoryIsRewound`, and the four tests of a watch `WithoutAMark` (REVIEW-5) | `TestSenderWatchSkipsNoSequenceThatALossHasReused`, `TestSenderWatchResumesByItsTicketAfterAColdStart`; api: `TestSenderStreamWithoutAValidTicketStartsOver` |
| api: `TestSenderStreamReportsEveryOutcomeThroughAFailover` | The same, but it starts with a ticket |
| api: `arrival_test.go`, `arrival_estimate_test.go`, `socket_backlog_test.go` (a paused gateway dates a request) | No gateway dates a request. `TestDelayedPositionRequestClearsNoZone` delays one. |
| api: `TestDelayedCallWithoutLedgerTimesUndoesNoLaterChange` (clientfixes-1, order-1), `TestCallTimeInAnotherUnitIsRefused` | `TestDelayedImmobilizationUndoesNoLaterChange` |
| api: `TestDelayedCallOfAGoClientWhoseClockLeadsUndoesNoLaterChange`, `TestRequestWithoutTheTimeOfEachSiteChangesNothing`, the tests in `delayed_enrollment_test.go`, `repeated_call_test.go` and `enrollment_copy_test.go` | The same cases with tickets |
| api: `TestImmobilizationWhoseReadingIsDelayedPastAMoveIsRefused` | **Weaker:** `TestImmobilizationThatIsDelayedPastAMoveIsRefused` covers a delay after the ticket. Before it, the bound is 3 s where it was 250 ms: client: `TestStatementWhoseTicketIsLateIsNotSent`. |
| api: `TestClientWhoseClockIsBehindTheLastChangesOfBothSitesTransfersAMember` | No call has a clock. `TestDelayedTransferOfAnotherProcessDoesNotRemoveARobotThatHasReturned` transfers after changes in both sites. |
| api: `TestCancelledCallNeverTakesEffect` lost the routes without `cancel` | `TestDelayedCallOfAGoClientUndoesNoLaterChange`, `TestUnresolvedCallIsNeitherExecutedLaterNorBlocksItsScope` |
| api: `TestEveryLedgerExcludesAVoterBeforeItsRemoval` | The same, without the `Ping` that dated the removal |
| client: `call_id_test.go`, `ledger_times_test.go` | `ticket_test.go` |
| client: `TestUnresolvedCallIsNotRepeatedDuringAnUpgrade` (CONNECTORS-1), `TestAnUnknownPublishIsResolvedBeforeTheSendersNext` | `TestUnresolvedCallIsNotRepeatedIfItsCancellationIsRefused`, `TestAnUnknownPublishIsCancelledBeforeTheSendersNext` |
| The fixtures of ledger, client and system tests | They supply a ticket to a request that needs one, so the tests of other subjects keep their requests |
