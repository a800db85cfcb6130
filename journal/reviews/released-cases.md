# Do the tests of the first release's wrong answers fail there?

A model that wrote none of the fixes ran each case against `77f2f04`. Every test below passes on the present code.

| Method | Meaning |
|---|---|
| Port | The test, as first committed, ran on the released source. Lines that need a later API were removed or given its released form. |
| Model | A port, with the later fault models added to the released simulator and `MemFS`: stopped clocks, clones, replaced disks, ranges that stay lost, unreadable sectors and read-only disks. The product's code was unchanged. |
| Binary | The released programs ran the steps on loopback. |
| Revert | The release lacks the test's API or clock hook, so the fix alone was undone in the present source. |

No kernel, suspend or virtual machine was involved, so the rows about them are only as true as their models.

| Case | Test | Method | Failure |
|---|---|---|---|
| **Lost messages** | | | |
| New voters lack payloads | `TestVoterChangeSurvivesTheLossOfAnyMachine` | Port | Never complete after the old voters stop. The power cut subtest passes there. |
| Wiped voters lack payloads | `TestWipedVoterIsActiveOnlyWithEveryPayload` | Port | Active after 1.1 to 1.7 s; never complete |
| Recovery ignores a survivor | systemtest: `TestForcedRecoveryContinuesFromTheBestSurvivor` | Port | The message does not exist |
| Replaced gateways | `TestAuditLogSurvivesTheReplacementOfEveryVoter` | Port | The audit log has a gap |
| A boot in 1970 | `TestFirstFilesFromAClockIn1970ExpireWithTheNextFile` | Port | Events 1 to 3 are deleted |
| **False receipts** | | | |
| Failed sync, inbox | `TestReceiptAfterAFailedSyncAndARestartSurvivesPowerLoss` | Model | 2 confirmed, 1 on disk |
| Failed sync, Raft log | `TestMessageAcceptedAfterFailedSyncsOfTheRaftLogSurvivesPowerLoss` (new) | Model | The accepted message does not exist |
| Another node's directory | `TestEveryRoleRefusesTheDirectoryOfAnotherNode`, `TestUnmarkedInboxOfAnotherNodeConfirmsNothing` | Model | The node starts; all three roles are falsely `delivered` |
| Another fleet's directory | `TestUnmarkedDirectoryOfAnotherRoleSiteOrFleetIsRefused` | Model | The node starts |
| A deleted directory | `TestNodeWithADeletedDataDirectoryConfirmsNothingAndStops` | Port | Confirmed in an unlinked file |
| A refetch of a gap | `TestEmptyDiskDoesNotConfirmAGapOfTheCursor` | Port | The message is `applied` |
| Enrollment ignores the class | `TestLaterMembersGetClassSettings` | Port | Default limits, no decoder |
| **False clearances** | | | |
| Another site's sender; another priority | `TestOnlyASafetyMessageAboutTheOwnSiteClearsAZone` | Port | Clear in both |
| An immobilized robot restarts or moves | `TestImmobilizationEndsWhenTheRobotStartsOrChangesZone` | Port | Clear in both |
| The leader's `robot_classes` | `TestUpgradeWaitsForEveryVoterAndCombinesTheirSettings` | Port | Clear under a leader without the class |
| A clone | `TestClonedRobotBlocksItsZoneUntilTheCopyStops`, `TestCopyCannotClearTheZoneOfAPausedRobot` | Model | Clear on the copy's receipt |
| Positions never lapse | `TestInitialPositionsClearNoZone` | Port | Clear |
| Another feed renews them | `TestOnlyItsSourceRenewsAPositionAndOnlyBeforeItLapses` | Port | Fails at the default `ttl`. With explicit ones, another feed's report makes a lapsed zone clear. |
| A delayed request renews them | `TestDelayedPositionRequestClearsNoZone` | Port | Not stale after 3 s with a `ttl` of 1 s |
| **False freshness** | | | |
| A stream's delay rises | `TestRisingDelayDoesNotExtendAClearance` | Port | Valid for up to 2.8 s instead of 1 s |
| Suspend, client | `TestSuspendEndsAClearanceThatGoTimersWouldKeep` (new), `TestEventFromATimeThatThisClockMissedIsDiscarded` | Revert | Stays clear; accepts the old event |
| Suspend, bridge | `TestStalenessIncludesASuspendUntilTheEntriesAreForwarded` | Revert | The staleness omits it |
| The retained MQTT status | `TestReadyStatusIsNotRetainedAndLapsesInAQueue` | Port | A ready status is retained |
| A blocked C leaf | `TestLeaf/GrowsStaleWhileBlockedOrKilled` | Binary | `fresh` after 8 s in `fsync`. The test fails with a deadline of 2,000 s. |
| A voter's clock stops | `TestImmobilizationStaysEndedWhenAVoterWithAStoppedClockLeads` | Model | Clear on an ended immobilization |
| A relay's clock stops | `TestStoppedClocksOfRelaysNeverLowerStaleness` | Model | Staleness of 1.3 s after 61 s |
| **Wrong outcomes** | | | |
| A delivered publish is rejected | `TestOnlyAFinalRejectionResolvesAnotherCopy` | Port | A plain 400 is final |
| A move of another site's robot | `TestBareNameOfATransferredRobotIsAmbiguous` | Port | Exit code 0. The release needs a delay before the enrollment. |
| Stray quotes | `TestErrorsNameTheLineAndTheValue` | Port | No error for 4 files |
| Two gateways | `TestInitNeedsAnExplicitChoiceForASingleVoter` | Port | Exit code 0 |
| **Examples** | | | |
| The Python robot ignores a gap | `TestRobots` | Binary | `closed zones: [], current: True` after a missed closure. The test needs zone state, so it cannot run there. |
| The Python client withholds a gap | `TestClientDecodesReportsGapsAndKeepsState` | Binary, revert | No entry for 8 s, until the next message |
| The package example ignores a gap | `TestExampleStopsTheRobotAtAGap` (new) | Revert | The state is unchanged |
| `Commit` erases the state | `TestCommitKeepsTheStoredState` | Port | The state is empty |
| **Starts** | | | |
| An unreadable sector | `TestEveryRoleStartsWithAnUnreadableSectorInEachFile` | Model | The start fails with `EIO` |
| A read-only disk | `TestEveryRoleStartsOnAReadOnlyDisk` | Model | A gateway's start fails with `EROFS` |
| Many sender names | `TestAccumulatedSenderNamesDoNotLockARobotOut` | Port | Never complete, with 3,600 or 20,000 |

## What was missing

- `TestClearanceLapsesByTheClockThatCountsSuspendAndIsSilentOnlyLater` passes with Go's clock too, because its validity of 100 ms also ends in real time.
  The new test uses one hour.
- The package example had no test.
- The Raft log's loss after a failed sync was only inferred from shared code. It is real: the release loses an accepted message.

Rereading the caveats found four more false clearances: [three by a copy](../decisions/duplicate-identities.md#three-more-false-clears) and [one by a late cursor](../decisions/cursor-gaps.md).
It also found a false receipt from [a foreign directory](../decisions/data-directory.md#another-nodes-directory) whose uncommitted messages could have exposed it.
