# Serving, held and halted

## Problem

After a loss of history the ledger inferred what was lost: it raised its epoch on a device's word, closed the zones that
it still knew with the holder `recovery`, and tracked wiped and restarted robots to guess whether another ledger ran. Each
inference had a counterexample. A lost declaration left a zone open (ZONES-8), a late witness closed every zone again
(batch16-2), and a device of any site could declare a loss (K26).

## Decision

The ledger has a phase. A history that replaces another is held until an operator resumes it, and evidence that the
state cannot explain halts it. Nothing is inferred, so a hold needs no list of zones and no witness.

| Question | Options | Chosen, and why |
|---|---|---|
| How robots stop | The leader reports no age; a record in the feed | The record. Without an age every relay looks stale, so devices search for others and gateways fail `/readyz`. Gateways ignore the record for their own inbox. |
| Positions in a hold | Forget them; lapse them | Forgetting was built first. It left `zone=` selectors without targets, and displays without a zone for good. |
| Order of the resume and the wait | Compare the ticket's time; commit the end of the wait | The commit. Only indexes order calls, and it survives a cold start. |
| Who explains a position | The relay alone; the ledger alone; both | The relay accepts exact hits and asks about the rest. Only the ledger knows its epochs, and asking always would delay the first lease after each failover. |
| Test for a lost message | An accepted ID or the end of a gap before an epoch's first message; a known epoch, and a sequence whose message has that epoch or an earlier one | The second. The first rejects a gap in an epoch without messages, which would now halt a healthy site. |
| A lost stop guarantee (t-history-4) | Grant the class's to a running start | Not granted. A start that preceded the declaration leaves the same ledger state. The robot restarts. |
| A loss under a wrong clock (clocks-2) | Correct its times; list it in every export | Listed, as `history_change`. Exit code 3 for ever would hide real gaps. |

## Holes in the proposed protocol

`lab/historymodel` extends the earlier model by changes of voters, and by a resume that skips the wait. Its 14 safe
configurations have 22.2 million states, and 11 mutants each give a counterexample.

1. **"No voter was excluded" is not knowable.** Former voters delete their logs, and so know nothing of successors that may
   still run. The wait is skipped only if a majority of the log's voters have their original disks.
2. **A second recovery forgot the first one's wait,** since it excludes nobody. The wait is now inherited, also from a halt.
3. **One wipe and one rollback lose entries although a majority looks original.** Inherited messages are void unless all are.
4. **A cold start by the charter's voters loses entries** after a change of voters. It needs those of the best log.

A simulated fleet found a fifth: a robot advanced to a rolled-back ledger's next state before its relay had checked its
position, which erased the evidence. The relay now keeps the positions of the Attach.

Writing the simulated operator showed a sixth. A recovery can revive a closure whose release was lost, and a delayed copy
of that release then opens the zone. So the operator closes occupied zones with a holder of their own.

## What remains

- `sites resume` without a terminal waits and then resumes, so the operator's check precedes the wait. That matters only
  if excluded voters run.
- The rule about a silent voter no longer tracks wiped or restored robots. With excluded voters running, such a robot, and a
  feed that returns to them, the old side can clear a zone; the removed rule covered some of those cases. A [model review](../reviews/histories.md) restored it, with its tests.
- `FormerStopTime` still lengthens the first closures after a recovery. Only a recovery without a wait needs it.

## Changed checks

| Test | Now |
|---|---|
| `TestLostHistoryClosesEveryZone`, `TestRobotOfTheSecondReleaseHasNoValidStateDuringARecovery`, `TestRepeatedCapabilitiesChangeTheZoneStateDuringARecovery` | `TestHeldLedgerDeliversButLetsNoRobotMove`: every robot gets a limit of 0 |
| `TestZoneThatIsDeclaredDuringARecoveryIsClosed` | `TestZoneWhoseDeclarationIsLostStaysImpassableUntilTheResume` |
| `TestReleaseOfRecoveryNeedsRobotsWithoutZoneStateConnected` | `TestResumeNeedsTheMarkerAndAPositionOfEveryRobotThatIsNotAbsent` |
| `TestOnlyARobotThatWouldRevealARecoveryPermitsAClearance` | Deleted with its rule; see above. `TestClearanceNeedsEveryVoterOrOneRobot` stays. |
| `TestRestoredOrWipedRobotDoesNotLetTheOldMajorityClearAZone` | Same faults, but the feed no longer reports to the old side. **Weaker.** |
| `TestEvidenceOfLostHistoryVoidsInheritedPositions`, `TestClaimOfAnyLaterEpochVoidsInheritedPositions` | `TestEvidenceOfARollbackHaltsBeforeAnyClearance`, `TestWhatTheLedgerHasOrAHoldHasCoveredIsNoEvidence` |
| `TestOneDeviceCannotRaiseTheEpoch`, `TestOneDeviceRaisesTheEpochOnlyOnce`, `TestEachDeviceRaisesTheEpochAfterTwoLosses`, `TestOneFaultyDeviceCannotDeclareLostHistory` | No device raises an epoch: `TestFaultyDeviceHaltsOnlyItsOwnSiteAndOnlyUntilItIsRemoved`, `TestRecoveryOfAHaltedLedgerExceedsTheWitnessedHistory` |
| `TestImpossibleClaimDeclaresNoLostHistory` | `TestLacksMessage` |
| Six tests of lost registrations that declare a loss | `TestLostRegistrationHaltsOnlyItsOwnHistory` |
| `TestCorrectedClockExtendsTheLossToItsResumption`, `TestLossBeginsBeforeTheUncommittedTailOfAPausedLeader`, `TestLossBeginsAtTheColdStartThatEndedTheWitnessedEpoch` | A loss's times no longer decide whether it is listed: `TestExportListsALossThatASlowClockHasDeclared` |
| Two tests of a wiped robot before the release of `recovery` | `TestNoRobotMovesUntilTheSiteResumes` |
| The expected failures K6, K11, t-history-3, t-history-4, t-b26-4 | Regular tests; those of K6, K11 and t-history-4 assert the stated limit |
| System tests that wiped a quorum; the examples' recovery test | An operator recovers and resumes |
| `TestCombinedRandomFaultsAddAtMostTwoSeconds` | Runs its seeds without the added recoveries, so its workload is unchanged |
