# The 38 wrong answers of 0.3.0

The README of `a102d81a` has 38 rows under "Wrong answers and lost data". This model review gives the fate of each.
24 are fixed. The other 14 are wholly or partly in the [failure model](../../docs/concepts/failure-model.md), and 5 of those have a remainder that is decidable and still open.

Each test was matched to its row by the journal's lists of changed checks, or by its name. A script confirmed that it exists, and that it is an expected failure only where the table says so.
The tests of the fixed rows were not run against 0.3.0 for this review.

| Row | Fate | Test or argument |
|---|---|---|
| K2 | Failure model | [Argument](key-lock.md#k2). `TestCopyOfASilentRobotConfirmsOnlyOnceThatHasNoLease` covers the clearance. |
| t-b19-3 | Fixed | `TestCopyThatRegistersAfterARecoveryIsADuplicateOfTheRunningStart` |
| t-b22-1 | Fixed | `TestCharterRestoresABindingThatTheLogLacks`, `TestBindingRefusesACopyAndSurvivesARestore` |
| batch17-1 | Fixed | `TestReplacedMachineHasNoLeaseAndRefusesNoClosure` |
| K12, t-b29-1 | Fixed | `TestDelayedPositionRequestClearsNoZone`, `TestRefusedPositionReportChangesNothingAndReturnsATicket` |
| t-b27-1 | Fixed | `TestDelayedReportCannotUndoANewerOne` |
| t-b27-2 | Fixed | `TestDelayedReportCannotExtendTheTTLOfANewerOne` |
| K13 | Failure model, **open remainder** | [Argument](../bugs/k13-stopped-quorum-clocks.md#status). Remainder: `TestFirstAnswerAfterAPauseOfAllVotersAndMostLeavesCountsNoEndedImmobilization` |
| K17 | Fixed | `TestRequestOfAReleasedRelayIsRefused`, `TestUpgrade` |
| switch-1 | Fixed | `TestDroppedMemberKeepsItsIndex`, `TestUpgradeWithEvidenceOfALossNeedsConsent` |
| t-ops-5 | Fixed | `TestOperatorChoosesBetweenDivergedVoters` |
| REVIEW-2, CONNECTORS-1, clientfixes-1, order-1 | Fixed | `TestEvictionRevivesNoWithdrawnImmobilization`, `TestUnresolvedCallIsNotRepeatedIfItsCancellationIsRefused`, `TestDelayedImmobilizationUndoesNoLaterChange` |
| ledgerfixes-1 | Failure model | [Argument](histories.md#undecidable-cases). `TestTwoRecoveriesWithOneNumberStopBothUntilAnOperatorChooses` |
| t-history-2 | Fixed | `TestWallClocksDoNotChooseBetweenRecoveries` |
| t-core-4 | Fixed | `TestBackupOfAnEarlierHistoryDoesNotReplaceAReinstalledLedger` |
| clocks-1 | Fixed | `TestClosureOfAnExcludedMajorityHoldsTheSiteOnceTheyMeet` |
| K1 | Fixed | `TestCutOffGatewaysWithoutAnyFilesBeginNoSecondHistory` |
| K6, t-ops-7 | Failure model for rolled-back volumes; otherwise fixed | [Argument](histories.md#undecidable-cases). `TestColdStartIsUnattendedOnlyWithEveryOriginalDisk`, `TestReleasedLedgerStartsOnlyByAnUpgradeAndIsThenHeld` |
| ZONES-8 | Fixed | `TestZoneWhoseDeclarationIsLostStaysImpassableUntilTheResume` |
| K8 | Failure model | [Argument](histories.md#undecidable-cases). Expected failure: `TestCutOffGatewayGivesNoAnswerWithoutALaterClosure` |
| K5 | Fixed for `applied` and clearance; failure model for `delivered` | [Argument](cursors.md#k5). `TestLateCursorEndsTheClearanceOfItsGapAndNeverAppliesIt` |
| connectors2-4 | Fixed if the program stores its cursor after the release; otherwise failure model | [Argument](../bugs/connectors2-4-released-cursor.md#status). `TestReleaseOutlastsAWipeInTheCursorThatItIsPassed`. Expected failure: `TestReleaseAfterTheLastStoredCursorOutlastsAWipe` |
| devices4-4, batch7-5 | Fixed for a consumer that acknowledges with its cursor; failure model for bare-id | [Argument](cursors.md#false-receipts-that-remain). `TestMessageInAGapOfTheConsumerIsNotAppliedAfterTheLossOfNodeBridgeAndBroker`. Expected failure: `TestBareAcknowledgementOfASkippedRepetitionIsNotApplied` |
| clients5-5 | Fixed | `TestResetConsumerGetsAGapNoticeOnlyFromTheBridge` |
| K9 | Failure model, **open remainder** | [Argument](../bugs/k9-unsynced-summary.md#what-no-fix-can-cover). Expected failure: `TestWipedRobotOfAnIsolatedSiteIsNotReadyWithoutAMessageFromAFallback` |
| K11 | Failure model | [Argument](histories.md#undecidable-cases). `TestGapAfterForgottenEpochsCoversEverySequenceThatMayBeReused` |
| K15 | Failure model | [Argument](histories.md#undecidable-cases). Expected failure: `TestRecoveredTailOfADeposedLeaderReachesItsTarget` |
| t-history-3 | Fixed | `TestFirstMessageAfterAReinstallationWithSlowClocksReachesCutOffRobots` |
| clocks-2 | Fixed | `TestExportListsALossThatASlowClockHasDeclared` |
| t-b26-4 | Fixed | `TestAuditExplainWithASenderTokenCreditsNoReceiptOfAPredecessor` |
| LEDGER-2 | Failure model, **open remainder** | [Argument](export-and-upgrade.md#undecidable-rows). Expected failure: `TestReceiptThatAReleasedRobotHasForgottenIsRecovered` |
| batch12-2 | Fixed | `TestClosureThatWasHandledOnAReadOnlyDiskIsAppliedAfterARestart` |
| record5-1 | Failure model, **open remainder** | [Argument](export-and-upgrade.md#undecidable-rows). Remainder: `TestRecordSurvivesASectorFailureThatOutlastsTheTimeout` |
| REVIEW-1 | Fixed | `TestRequestOfAReleasedRelayIsRefused`, `TestUpgrade` |
| batch10-4 | Fixed | `TestAcceptingReplyOfAReleasedGatewayIsRefused`, `TestUpgrade` |
| t-core-3 | Fixed | `TestDelayedCopyOfAPurgedPublishIsRefusedWhateverTheWallClock` |
| REVIEW-5 | Fixed | `TestSenderWatchSkipsNoSequenceThatALossHasReused` |
| operations2-1 | Fixed with `--dir` or a witness; failure model without; **open remainder** | [Argument](../bugs/operations2-1-unknown-site.md#status). `TestRecoveryWithoutTheFleetDirectoryDoesNotCompleteWithoutAnAddedSite`, `TestRelayRevealsAnAddedSite`. Remainder: `TestMessageBetweenTheResumeAndTheFirstWitnessDoesNotComplete` |

## What is still open, and why it was not fixed

Each is among the [known issues](../../docs/known-issues.md). No undecidability argument covers the first five.

| Row | Remainder | What a fix needs |
|---|---|---|
| K13 | The first answers after a pause of all voters and half of the sampled devices | A wait for every witness. Any one silent or throttled device of seven would then delay clear answers by up to 1.8 s, for a fault that the failure model excludes. |
| operations2-1 | A message between the resume and the first witness | A bit in each archived message, and a pass over the archive |
| K9 | Another robot has used the same fallback gateway | New device messages in both directions. It would only make the case rarer. |
| LEDGER-2 | A relay crashes within 1 s of a claim, or a link closes just after a start | Withholding offers until two relays have the claims. Its prototype slowed every catch-up. Receipts are missing, and none is wrong. |
| record5-1 | A start never reads a sector again that has failed for 10 s | Keeping the segment and scanning it again, in every kind of log. It matters only for a last copy. |
| connectors2-4, bare-id | The program states an entry that it has not handled | Nothing tells it from a truthful program. Distrusting both would withhold `applied` from every correct program after a wipe. |

## Open bugs without a test

`tools/repository-check` now compares the known issues with the expected failures in both directions. K26 and t-history-4 had only regular tests of the present behaviour, although their rows had no †. Both have an expected failure again.
The expected failures of K8, K15 and K22 belong to the failure model.
