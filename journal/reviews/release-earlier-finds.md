# Do the earlier finds stay fixed in 0.4.0?

Model testers of the earlier releases left 132 scripts, each of which reproduces one bug on real processes. They are not in this repository.
A model review ran copies of them against `79942a05`, on 4 cores of a shared machine. It found no regression.

| Verdict | Scripts |
|---|---|
| Holds | 120 |
| Shows an open bug or a documented limit, as it does in 0.3.0 | 6 |
| No longer applies | 6 |

## Open bugs and documented limits

| Script | Result | Documented in | Test |
|---|---|---|---|
| `history/k21` | A new sender gets 507 after 4,096 names | [Known issues](../../docs/known-issues.md), K21 | `TestPurgedSendersLeaveRoomForNewOnes`, an expected failure |
| `history/k35` | Two sites enroll one name during a partition | Known issues, K35 | `TestNameEnrolledDuringAPartitionNamesAWorkingMemberOfEachSite` |
| `history/k02` | A copy of an unbound key clears the zone of the paused original | [Failure model](../../docs/concepts/failure-model.md), K2 | With a binding: `TestCopyOnAnotherMachineConfirmsNothingUntilAnOperatorBindsIt` |
| `history/k08` | A gateway that is recovered beside a running majority lacks a later closure. It answers 409. | Failure model, K8 | `TestCutOffGatewayGivesNoAnswerWithoutALaterClosure`, an expected failure |
| `history/k15` | A robot gets a gap notice for a recovered message, which stays `pending` | Failure model, K15 | `TestRecoveredTailOfADeposedLeaderReachesItsTarget`, an expected failure |
| `history/k22` | A restart in the first minute of another voter's outage stops the ledger | Failure model, K22 | `TestLedgerServesWhileTwoOfThreeVotersRun`, an expected failure |

## Scripts that no longer apply

Each test below was read, passed, and failed with the planted defect of its row.

| Script | Why not | Test that covers its fault | Planted defect |
|---|---|---|---|
| `history/k06` | Voters that start from copied directories elect no leader, so the script times out | `TestColdStartWithoutOneOriginalDiskNeedsARecoveryThatLosesNothing` | A copy counts as an original |
| `operator/01` | Voters of two releases no longer share a ledger | `TestRelaysWithDifferentProtocolsLinkOnlyAfterAnUpgrade` | The protocol version is not compared |
| `operator/02` | It needs a rolling upgrade and the holder `recovery`. A hold replaces that holder, with or without `zone_state`. | `TestNoRobotMovesUntilTheSiteResumes` | A recovery begins no hold |
| `operator/09` | Empty disks no longer resume a ledger. With `sites recover` added, the script holds. | `TestRecoveryOfVotersWithEmptyLogsFollowsTheNewestRoster` | The recovery omits the roster's last voter |
| `review/06` | `source_sequence` is gone, and gets a 400. Tickets order the reports. | `TestDelayedReportCannotUndoANewerOne` | A report replaces those after its ticket too |
| `zones/08` | It waits for a current robot that sees the closures of the holder `recovery` | `TestZoneWhoseDeclarationIsLostStaysImpassableUntilTheResume` | A recovery begins no hold |

Volume snapshots remain outside the failure model (K6). `TestRolledBackVolumesHaltTheLedgerOnceAWitnessReturns` covers them.

## Scripts that hold after a change of their own

Every harness now runs `sites start`, gives each robot a first zone, repeats a request after a 428, and turns a `ttl` above 60 s into `positions_never_lapse`.
It also prints each 400 and 428 that a script sees, since a refused trigger would look like a promise that held. Only `clients/05` and `review/06` get one.

These changes touch what a script observes:

| Script | Change |
|---|---|
| `devices/08` | It reads the zone state 1 s after the delivery, and not at once. As written it fails, on 0.3.0 too. The lease returns after 0.47 to 0.58 s, and after 0.57 to 0.58 s on 0.3.0 (three runs each). |
| `devices/12` | The cursor of a released entry is `ID:skipped`, and no longer `ID` |
| `devices/03` | A gap notice's `id` has a zero before its sequence. The table of breaking changes lacked that, and now has it. |
| `history/04`, `ledger/03` | They also require the phase `serving`, since a false loss of history would now halt the site and close no zone |
| `reports/03` | It resumes with the token, and no longer takes the field `resume_token` for a report of the omission |

These keep the trigger or the set-up working:

| Script | Change |
|---|---|
| `zones/09` | It resumes the site first, since a held site clears nothing in any case |
| `review/02` | The stalled path passes the request for a ticket, and delays the change itself |
| `relays/03` | It publishes until 8,000 messages are accepted. In its original 8 s, the site accepted only 1,359. |
| `ledger/01` | It runs `sites recover`, since one of the two restarted voters has an empty disk |
| `clients/01`, `zones/04` | They reconnect when the paused gateway ends a stream with a 503 |
| `zones/02`, `zones/07`, `review/03`, `review/05` | They take the ticket before the measurement, or resume by token |
| `operator/04` | Each of its 32 threads changes another robot, since a concurrent change of one member gets 412 |
| `operator/15` | Its robot starts once, or it would be parked and need no immobilization |
| `clients/11`, `operator/10`, `operator/12`, `reports/07` | They run `sites start` themselves |
| `operator/03`, `zones/05`, `zones/12`, `zones/18` | A `ttl` or a stop guarantee is lowered to at most 60 s |
| `devices/01`, `ledger/01`, `ledger/08`, `ledger/09` | A log line or a file has another name |
| `devices/06` | The first claims file may not exist yet, on 0.3.0 too |

`zones/01` and `review/02` hold with a weaker trigger: position reports no longer evict the results of other calls.
`TestDelayedCloseAndReleaseWithoutATicketEndNoNewerClosure` and `TestDelayedCopyOfAnEvictedCallIsRefused` evict them directly.

## Failures under load

Two scripts failed in the first run, at `971aa655`, with several fleets on the 4 cores. One sample just after the failure of `relays/08` showed 25 to 44% steal time.
Both were then run against 0.3.0 and against a build between the two commits, simultaneously or alternately. The two builds respond alike to a lack of CPU time.

| Script | Condition | 0.4.0 | 0.3.0 |
|---|---|---|---|
| `relays/08`: the longest delivery, which may exceed the fault-free one by 2 s | The first run | **2.2 s** | |
| | 22% steal time | 1.9 s | 1.9 s |
| | 3 to 13% steal time, four runs | 0.7 to 0.8 s | 0.6 to 0.9 s |
| `clients/09`: no election, and no publish over 2 s | The first run | **1 election, 2.2 s** | |
| | Alone, three runs | None, 0.1 to 0.4 s | None, 0.3 s |
| | Beside 16 busy loops, two runs | **1 election, 2.3 s**; none, 1.8 s | None, 1.7 s; **2 elections**, 1.6 s |

That is the known issue `full-machine`. In the complete run at `79942a05`, with 2% steal time, both held.

`ledger/10` holds with little margin: one gateway peaked at 467 of 512 MiB. With 0.3.0 one peaked at 457 MiB (one run each).

## The finds of the last review of 0.3.0

`public-reports/53`, `55`, `56`, `57` and `58` exit with 0, with only the harness adapted. The patch under power save takes 14.2 s.
`stress/closure_payloads.yaml` passes unchanged with `--tick 1ms`: no violation, and a clearance p99 of 124 ms.

The review of assumptions left no scripts. These tests cover its items, and passed:

| Item | Test |
|---|---|
| 1, 3: an entry without a subscriber, or above the broker's limit, blocks every sender | `TestEntryThatCannotBeTakenBlocksOnlyItsSenderAndShowsTheCause`. The VDA 5050 recipe is withdrawn. |
| 2: placeholder machine IDs | `TestPlaceholdersAreNoSerialNumbers`, `TestBindingNeedsAnIDThatIdentifiesAMachine` |
| 4: a broker omits a reason code | `TestBrokerModeDeletesNothingIfTheBrokerOmitsTheReasonCode` |
| 5: `receive` as root | `TestReceiveWaitsInsteadOfRunningTheNodeOfAnotherUser` |
| 6: the bridge's history directory | It is gone. `TestMessageInAGapOfTheConsumerIsNotAppliedAfterTheLossOfNodeBridgeAndBroker` |
| 7: long waits behind nginx | `TestEveryCommandWorksBehindNginx` |
| 8: `openapi.json` | `TestSpecificationCheckFindsEachKindOfDisagreement` tests the check that the API tests' fleet applies to each exchange |
| 9: metrics without types | `TestEachMetricFamilyIsDeclaredOnceBeforeItsSamples` |
| 10: `/proc/uptime` | None: the manual now requires `CLOCK_BOOTTIME` |

## On the release's code

At `32782d44`, all 138 scripts gave the same verdicts.
