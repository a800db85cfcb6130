# A position is the union of concurrent reports

## The problem

The ledger kept one report per robot, and decided which of two was newer from arrival times, estimates, sources and their sequences. It had nine fields per
report and a tolerance of 250 ms. A wrong decision cleared a zone (K12, t-b29-1, t-b27-1, t-b27-2). Where it could not decide, the position lapsed,
so an ordinary overlapping feed blocked every zone (t-history-5, t-b25-1, t-b27-4).

## Options

| Option | Result |
|---|---|
| The last arrival wins | A delayed report removes the robot's real zone. The model finds it, and so do 33 of 300 random simulations. |
| The newest [ticket](tickets.md) wins | A later ticket does not mean a later measurement. |
| Refuse a report if another was committed since its ticket | Two feeds, or one with overlapping reports, refuse each other, and the refused one may be the newer. |
| One row per source | A lapsed newer row uncovers an older one. |
| **Keep both: the union, until the earliest deadline** | Chosen. A report deletes only what was committed before its ticket. |

`internal/ledger/position` searches every order of four reports, two of them duplicated, on the real register: 632,592 states with 8 entries,
252,640 with 2, and 128,304 with 1. None loses the latest measurement.

## Decisions

- **An unknown position absorbs the union.** The model had no empty report. `forgetPosition` writes such an entry too, since an empty register would let a delayed report define the position alone.
- **A stated `ttl` switches lapsing on.** The first version only applied it to that report, which a [model review](../reviews/tickets.md) reversed. A report from before the setting keeps its `ttl` and switches nothing.
  Clearance therefore waits for a proof of the clock if any position has a deadline, whatever the setting.
- **A move inside the union ends an immobilization,** although the position's zones stay the same.
- **A message selects a robot by any of its concurrent reports.** The first version showed selectors the union, so `zone!=z1` omitted a robot that had left `z1`.
- **The Go client supplies no `as_of` for finished measurements.** A ticket that it took afterwards would delete another feed's newer report. `MeasurePositions` takes a callback.
- **`lookahead`** will be one more field of an entry, merged by its minimum.

## Cost

The newest entry is inline, so a report that overlaps no other allocates nothing for a robot. Applying one report of 1,900 robots, without its decoding, alternately on a busy machine:

| | Time | Allocations |
|---|---|---|
| Before | 3.2, 3.1, 4.8 ms | 7,640 |
| After (`BenchmarkApplyReportOfAFullSite`) | 1.4, 1.5, 1.5 ms | 4 |

Random simulations send an outdated report after each move. They did not find a `ttl` that counts from the commit in 300 runs, since that needs a clearance in a short window; `TestTTLCountsFromTheTicket` does.

## Changed checks

| Deleted or changed | What covers its fault now |
|---|---|
| ledger: the tests in `position_contradiction_test.go`, `position_delay_test.go`, `position_overlap_test.go`, `positions_sequence_test.go`, `required_as_of_test.go` and the former `position_order_test.go` in which a delayed report must not replace newer zones (t-b27-1), and `TestArrivalOrdersReportsThatEchoTheSameTime` | `TestDelayedReportCannotUndoANewerOne`, `TestLatestMeasurementSurvivesRandomDelays`, `TestLatestMeasurementSurvivesEveryOrder`. The position is now the union, where it lapsed. |
| Those in which it must not extend a `ttl` (t-b27-2) | `TestDelayedReportCannotExtendTheTTLOfANewerOne`, and the same two searches |
| Those in which ordered or overlapping reports must cause no lapse (t-history-5, t-b25-1, t-b27-4) | `TestSlowSequentialReportReplacesItsPredecessor`, `TestOverlappingReportsOfAMovingRobotCauseNoLapse` |
| Those of a report from before a cold start, and `TestDelayedReportMakesNoPositionFresh` | `TestTTLCountsFromTheTicket`, `TestTicketThatTheLogCannotOrderIsRefused`, `TestTicketOutlivesAColdStartUnlessItsTimeCounts` |
| Those of heartbeats, sources, their `ttl` and `source_sequence` | The features are gone. `TestReportRenewsOnlyTheRobotsThatItNames`. |
| `TestContradictedPositionMatchesTheSelectorsOfEachReport` | `TestSelectorMatchesEachZoneOfConcurrentReports` |
| `TestColdStartWithLapsingOffKeepsTheSourceOfAPosition` | `TestReportThatHasOutlivedAColdStartLapsesOnceLapsingIsOn` |
| `TestColdStartEndsTheTTLAndImmobilizationsWhateverTheWallClock` | The same; its report names every robot |
| Tests that sent `ttl: none` or over 1 min | They use the setting, or 1 min. `e2e` had 10 min. |
| api: `TestPositionReportThatAProxyDelaysBeyondItsTTLHasLapsed` (K12), `TestSourceThatHasSentAsOfGetsNoValidPositionWithoutIt` (t-b29-1), `TestOnlyNoneDisablesThePositionTTL` | `TestRefusedPositionReportChangesNothingAndReturnsATicket`, `TestDelayedPositionRequestClearsNoZone` |
| api: `TestOnlyAnAdministratorSwitchesLapsingOff` | `TestOnlyAStatedSettingOfAnAdministratorSwitchesLapsing` |
| api: `TestLateAnswerWithTheLedgersTimeDoesNotReorderReports`, `TestReadingTheLedgersTimeProposesNoEmptyBatch`; client: `position_time_test.go`, `TestAnUnknownPositionUpdateIsResolvedBeforeTheNext` | The client estimates and cancels nothing. `TestPositionsAreMeasuredAfterTheirTicketAndNeverGetAnother`, `TestConcurrentReportsGiveTheUnionOfTheirZones`. |
| cmd: `TestMoveCountsItsTTLFromTheStartOfTheCommand` | `TestDelayedMoveMakesNoPositionFresh`: the same delay refuses the command before its ticket, and lapses the position after it |
| The lab's checker | A position's validity now ends a `ttl` after its ticket, not after its answer. While an outdated or lost report may count, a robot may also be in its earlier zones. |
| The description of golden data | It lacks the last `source_sequence` |
