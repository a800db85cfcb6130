# Model review of the changed checks

A model that wrote none of the changes compared every modified or removed line of the tests, the lab's checker and the
promise check with commit `77f2f04`. Changes of paths, names and signatures are omitted.

| Check | Change | Verdict |
|---|---|---|
| Robot example, MQTT staleness, Python client | Moved, or rewritten for zones | As strict. The robot's "refused closure" is now `TestSkippedOrRefusedStateEndsTheEarlierOne`, at the node. |
| Door controller | Runs as a process; a stale release replaces the stale reopening | As strict |
| Client imports | Two more internal packages | As strict: the list is still exact |
| Client call IDs | The mock's 422 is marked `final` | As strict |
| Undecided robot class | `sites add` accepts a class that has `zone_state`, and the refusal is tested on `members enroll` | As strict for enrolment |
| Lapsed positions; a wiped voter's audit log | An empty report no longer renews; the whole log replaces a gap | Stricter |
| `TestRestartDuringTheRefetchAfterAWipeLosesNoReceipt` | Two robots, none blocking, in place of `clear` | As strict: its `normal` message can no longer clear a zone |
| A lab robot's payload bytes | One of two exact values | Slightly weaker, and needed: the robot gets one or two zone states |
| Majority in random runs | Counts failed voters, not their faults | As strict: it counted one voter twice |
| Promise check | More requests and objections | Stricter |
| Checker: an undetectable clone | Excused every later clear answer about that robot | **Too wide.** Now only if the clone ran since the closure began. |
| Checker: a robot that restarts beside its clone | Unhealthy until the end of the run | **Too wide.** Now until 75 s after its next restart, since the ledger may wait 1 min. |
| Checker: expiry after a change of voters | Excused a clear answer after the expiry for good | **Too wide.** Now only during the change, or a fault of a new voter. |

## A robot that restarts beside its clone

One random run left such a robot unconfirmed for 16 s after the clone had stopped. The excuse is right. The ledger sees an
earlier start that is silent and a later one that runs, exactly as when the real robot is paused beside its copy. To confirm
would be a false receipt in that case, so the robot must wait for another restart.

## Changed with the delay rule

The author of the rule changed two checks. A second model review found the first stricter, and the second correct: a process runs until it is signalled.

- `TestCondensedRecordsKeepTheDelayOfEachVoterDuringALeaderFault` has receipts after 3 and 6 s. It expected no violation, and now expects exactly one.
- The promise check's `receipt_while_down` allowed 0.1 s from the time that it read before a signal. On a saturated machine it reported
  a receipt for a message published 0.19 s into a pause, while the next message, 6 ms later, waited for the whole pause. The 0.1 s now start when the signal has been sent.

## Second model review: `e13a1da` to `588cdc5`

Another model that wrote none of the changes read them. It ran no test.

| Check | Change | Verdict |
|---|---|---|
| Checker: `never_clear` | Needs a route from the holder's site | Weaker, and correct: a cut-off holder gets no answer. Unchanged for a holder in the zone's site. |
| Checker: a restart within 15 s after a clone | Unhealthy for 75 s | **Wider than needed:** the ledger waits 1 min only after an overlap under about 2 s. The excuse for a false clear is unchanged. |
| Checker: an unresolved site (`71875cb`) | No delay or miss counts if that site's ledger had an outage before the receipt | Correct: such a publish was refused before. The exemption does not end with the outage, so a late resolution is not reported. |
| The lab's door | Watches until the release; in the simulator, leaves a gateway after 750 ms of silence | As strict: more answers are checked, and the Go client has the same timeout |
| Checker: reference acceptance time | Omits the wait for the sender's previous publish | Stricter |
| Promise check: a wiped device | Its exemption has a deadline | Stricter |
| A relay without a parent | Must confirm while the cut lasts | Stricter |
| Braking defect | Its own scenario | As strict: same rule and number of seeds |
| Defects of `devices.yaml` | Any of 4 seeds may reveal one, in place of 1 | Weaker for the defects, stricter for the unmodified build |
| Throttled leader | An unthrottled gateway names the leader | As strict for the 1 s. It no longer tests what the throttled gateway answers. |
| Burst lengths, turns of idle devices, class after a failover | Values of the deadline scheduler | As strict, with exact lengths, but periods of 20 and 100 ms are no longer tested |
| Held closures of other zones | A limit of 130 ms replaces "at most two held" | Stricter in time, which was 528 ms. The count is no longer a rule. |
| Hold under congestion | An exact value of at least 67 ms, in place of at least 85 ms | A lower limit, which follows the lower gain |
| Backlog beside patches | The case of 20 patches is removed | Slightly weaker: it passed before the fix too, but could have found a regression |
| Golden snapshot | Sets the stored 2 s deadline itself | As strict for the format |
| `TestLeaderChangeRestartsTheDetectionOfADuplicate` | A new leader waits 1.5 s, in place of 3.5 s | **Weaker, and so is the product** |

### The wait after a change of leader

The leases do lapse without a leader. But a relay discards the starts that it heard while its report waited for the election, and an idle
original polls every 580 ms, so it may first be reported 1 s after its relay reaches the new leader. A wait of 1.5 s leaves 0.5 s for finding
that leader, the commit and any lost poll. Beyond that, a copy's receipt clears the zone. This was not reproduced. The checker excuses a
clone that starts within 4 s before an outage of the ledger, so random runs say nothing about that case. The review recommends 3.5 s.

After this review the wait under a new leader became 2 s, which leaves the same 1 s of margin as without an election. The review had asked for 3.5 s.

## Third model review: `6aa01d9` and `e913e46`

Another model that wrote none of the changes read them. It ran no test, and knows seeds 22 and 23 only from [their account](zone-check.md#runs).

| Check | Was the old one wrong? | Verdict on the new one |
|---|---|---|
| `expectCorrectRun` accepts `healthy_delay` | Yes: that new rule made two untimed tests depend on the machine's load | As strict as at `77f2f04`, where neither test limited delay. Any other violation, a missing confirmation and a pending target still fail. |
| `clone_blocks` accepts `stopped` for 3 s | Yes: the stop guarantee holds for each machine | Weaker, and correct: `stop_guarantee` and `no_motion_when_clear` check those answers, and the 3 s end before the original is cut off. Slightly wider than needed: it could end at the first `duplicate` answer. |
| The clone fault waits until the original is current, and 1 s more | **No: seed 23 found a real false clear** | **Weaker:** it removes the failing case from the workload. Seeds 25 to 27 say nothing about that case. |
| Nodes run in their own sessions | The harness was: an orphaned process group with a stopped member gets SIGCONT | As strict: no rule changed. That cause is inferred. The tool does not handle SIGHUP, so a closed terminal now leaves its nodes running. |

### The product could have avoided the false clear of seed 23

A new start waits 3.5 s only if the member was reported, or the leader elected, in the last 1.5 s (`mayStillRun`). The original was reachable again but not yet
reported, so the copy did not wait. The false clear ended after about 0.4 s, so a wait after every restart would very likely have covered it. The claim in
[duplicate-identities.md](../decisions/duplicate-identities.md) that such a wait "protected nothing" is wrong for this case. It would cost up to 3.5 s of blocking when a robot
starts after a longer silence, and would not cover an original that stays silent throughout the wait.

The case is within the assumption in the promises, but that assumption is wider than necessary. The review recommends the wait after every restart, and the earlier clone fault.

## Fourth model review: `c4f6e53` to `0ac44f0`

Another model that wrote none of the changes read the differences in existing tests, the lab, the scenarios and the tools. It omits renames, and did
not review the brokers' harness or new tests. It narrowed the checks marked in bold. With those, 900 random runs (from seed 2317000) passed.

| Check | Change | Verdict |
|---|---|---|
| Reference schedule: loss bursts | Their mean outage lowers a link's rate | Weaker, and correct at the receiver. **Too wide for relays:** a burst drops nothing that they send, yet 1 Gbit/s became 56 Mbit/s. Now only at the receiver. |
| Reference schedule: `normal` beside a promoted patch | Gets a third of the link | Stricter for `normal`. Weaker for the closure, which may wait 1.5 times as long, and justified: senders never block each other. The third is the product's choice. |
| Reference schedule: an empty zone of a site without a quorum | Holds the sender's later messages to that site | Weaker, and correct: only that site can freeze the targets |
| Checker: a false clear beside a clone | No longer excused by a ledger outage or a late restart | Stricter |
| Checker: a robot that was silent at its clone's start, and restarts | Unhealthy for good, in place of 75 s after its next restart | Weaker, as the product now needs a new key there. Stricter for other restarts. **Too wide:** a move or a skewed clock counted as silence. No longer. |
| Checker: a purged status | Replaces the last read after an outage | **Too wide:** any outage after the retention sufficed. Now only one in the 5 s before the purge. |
| Random runs: `history` of 10 s in a third of them | Adds purges and pages | Stricter for those. Weaker for P6 in that third: a loss after the purge time cannot show. |
| Random runs: foreign disks | Never the node's own | As strict |
| Planted defects | Over-granted credit has its own scenario; the late election has another anchor | As strict for the rules; all 16 defects are found. `devices.yaml` no longer finds a doubled pool, so it is weak evidence for P3. |
| Slightly throttled leader | Moved from consensus to a system test | **Weaker:** one start time, and two samples that waited for an election. Now two start times, and no change of leader from 1 to 3 s. Feeds still add load, which helps the detection. |
| Ring of one-way links | Starts without links | **Weaker:** the case with established links was lost. Restored, and it must deliver. |
| Wide closures share a sync | Bounds the hold | **Weaker:** it ignored the spread. Now it bounds their sum. |
| Fault check: `once_in_order` | A gap may start early after a lost disk, a cold start and the end of `history` | Weaker, and narrower than P4. A repeated message still fails. |
| Refusal on the small scenario | Waits until the robot is not `pending` | Weaker, and correct: no promise orders receipts. The final state and the gap notice are still exact. |
| Starts and duplicates | A start from a new address waits; a restarted copy never counts | Stricter, except that a quick restart from the same address no longer waits |
| Delay on real processes | Fails, unless the machine was overloaded | Stricter |
| Reorder allowances; a backlog after a failover | Follow the reported gaps; 4% loss keeps the window small | As strict: the same limits |
| Burst lengths, holds, upload order, syncs of `receive`, a full site | Exact values of the new designs | As strict. A rename is now synced with the next batch. |
| Client during an outage; its call IDs | At most 151 publishes, and another test has the 1,024; each call starts at the silent gateway | As strict |
| CBOR schema; `settings.snapshot` | Operations keep their keys; regenerated | As strict for released data |
| Device imports, late cursor, packages, manual's commands, progress events, quiet datagrams | More assertions, or the real socket's behaviour | As strict or stricter |

### Lab changes that affect a comparison with `77f2f04`

| Change | Effect |
|---|---|
| Gateways are not pinned, and have no 2 ms ticks or real-time disk priority | **Lighter.** On 8 cores the closure p50 fell from 61 to 54 ms, and the p99 from 73–109 to 66–77 ms ([runs](../measurements/several-machines.md#pinning-and-priorities)). That is no gain of the product. With 8 gateways, the ticks applied below 16 cores. The pinning's effect on 32 cores was not measured. Deleting the call of `assignProcessors` in `77f2f04` removes the difference. |
| The lab's sender pipelines, keeps its window after a rejection, and fails over after 250 ms | Lowers latency. It is a gain of the Go client, not of the nodes. |
| Leaves sync without the lab's shortcut | Heavier: about 9% of the robots' CPU time |
| The emulator's background sender needs a second Go processor, which a gateway takes only under load | Moves the emulator's work between threads. Not measured by itself. |
| `kestrel-1.yaml` and `kestrel-6.yaml` have the busiest site's load | Much heavier, and not comparable |
| A site can span machines, each with a fixed share of its radio; a stalled leaf's downlink no longer drops reordered datagrams | Runs on several machines are not comparable |
| `steady_closure_p99_ms` omits 10 s after a device's fault | A new, more lenient figure. `closure_p99_ms` is unchanged, and the targets refer to it. |

## Fifth model review: since `0865a17`

Another model that wrote none of the changes read the differences in the tests, checkers and tools that existed at `0865a17`. No scenario changed.
It ran only the tests that it restored or tried in their earlier form, and omits renames and added cases.

### Weaker, and restored

| Check | Change | Now |
|---|---|---|
| `TestEstablishedLinksSurviveInARingOfOneWayLinks` | [Links its gateways first](../bugs/ring-test-needed-leftover-links.md) | The earlier workload fails, and is kept as an expected failure of K35. At `0865a17` it passed with seed 1, and failed with seeds 2 to 6. |
| `TestAnotherSiteServesDevicesWhoseGatewaysAreDead` | Selected by name, so nothing limited the delay of a selection by class | Both. By class, every robot confirms within the same limits, and the message is `complete` once their ledger returns. |
| `TestExpiryWithAnUnresolvedSiteReleasesLaterMessages` | Selected by name | Both. The message by class is delivered, and stays `pending`. |
| `TestWipedFirstVoterRejoinsAGrownGroup` | Checks the history under load, but lost the case without a partition | That case is restored, with the history checked |

### Changed with the product

| Check | Documented behavior that it follows |
|---|---|
| Checker: outcomes; e2e: `addSite`; the archive's fixtures | A message is not `complete` while [a site is unverified](../bugs/history-2-outdated-roster.md). The checker accepts that only near a fault or the publish. |
| `TestEmptyRequireIsRejectedIfNoUnresolvedSiteCanMatch`, `TestSuccessorsOfARejectedPublishAreNotHeld` | A gossiped roster no longer rejects a publish, so they name their own site |
| `TestColdStartNeedsEveryVoter`, `TestColdStartWaitsLongerTheLessCertainItsNeed` | **Less available:** 4 of 5 voters no longer resume |
| Checker: `never_clear` | A removed robot blocks every zone. A clear answer beside one is now a violation. |
| Eight tests in `ledger/zone_test.go` | [Robots outside the zone](../bugs/k3-robot-outside-zone.md) must confirm or become stale. The limits are unchanged. |
| `TestRobotWithoutZoneStateNeedsThePayload` | Only [the release that opens the zone](../bugs/zones-17-early-reopening.md) sets the reopening |
| `TestLastRunsOutlastAPurge` | [Claims are kept](../bugs/ledger-2-forgotten-receipts.md) until a purge notice. Their bound is tested only after one. |
| `TestCursorRecordsGapsWithinABound` | Gaps are no longer merged, which was the bug |
| Cursor texts in `local`, `spool` and `lab/application`; `TestEachStepOfAWriteIsSyncedBeforeTheNext` | The suffix [`:handled`](../bugs/k5-bare-cursor.md), and further syncs. All are still exact. |
| C leaf: restart, many senders | They acknowledge their files first, since a start repeats the others. `RepeatsAnUnacknowledgedFile` has that case. |
| The ledger's fixture | It starts with the [revised rules](../decisions/revised-rules.md). **The earlier rules lose most unit tests,** and keep the replay of a released log and the rolling upgrade. |
| `TestResolveSeesAcknowledgedPositions`, `TestTransferKeepsTheSettingsOfADeviceWithItsOwnKey`, `Example_door` | New fields, a new instruction, and `RequireClosure` |

### As strict

| Check | Change |
|---|---|
| `TestGoldenDataDirectoriesOpenWhole` | Reads both rosters first, and gives a follower two heartbeats. Without them it fails on a true gap at the end of that follower's audit log, which no promise excludes. |
| `TestSnapshotIsNotStoredBeforeItsPagesAreDurable` | Skips the snapshot at the switch, which has no message |
| `TestRollingUpgrade` | Expects the `settings` event and a robot without a version only from `77f2f04` |
| `TestRepeatedImportRecoversTheKeysOfAnInterruptedOne`, `TestRejectionIsAMiss`, `TestGrowthComparesTheWindowsOverAllMachines` | Another fault interrupts the import; the rejections now have a cause, or count as violations |
| `TestAnUnknownPublishIsResolvedBeforeTheSendersNext` | Its gateway rejects `cancel`, like a released one |
| `TestCopiesOfAMutationShareACallIDThatARetryDoesNot` | The second gateway answers after the first copy has arrived |
| Planted defects | Two anchors moved |
| Fixtures of `client`, `api`, `audit` and `dashboard`; reserved ports | No assertion changed |
| Testers' scripts of the C leaf and of a decoder | One waits until the claims file exists. The other allows 2 s for the next poll, where the bug lasted over 75 s. |

### Stricter

| Check | Change |
|---|---|
| Checker: receipts | Only a replaced disk that held the message excuses its absence, in the simulator |
| Checker: clones | Excused only until both copies have been reachable together; a throttle excuses nothing |
| Checker: clearance | Robots outside the zone, isolated robots and full disks count; a late expiry has a bound after a fault too |
| Checker: delay | A fault does not excuse the wait before it, and an unresolved site's outage excuses only a message that expires within 5 s of it. Every scenario bounds a catch-up, at 15 s. |
| Checker: `bulk` | Only the transmission counts twice. By its author's runs, that fails 1 of 299 random seeds (202), whose payload first crosses a slow WAN to borrowed voters. |
| Checker: new rules | A rejected `safety` publish or closure needs a cause. A closure among healthy robots must clear within 2 s, except in the 5 s after an outage. Freshness covers confirmed messages of other sites. |
| Delay on real processes | A busy second no longer skips the check. A delivery may be late only by the time for which the lab's own probes stalled meanwhile. |
| Consensus: `TestRandomFaults`, `TestOldMajorityCannotMergeIntoAForcedHistory` | More faults beside two damaged disks, growing groups, no repeated recovery, and no suspended history. Seeds with one or two voters draw other clusters. |
| `TestCBORKeysAreUnique`, `TestStateOfAnEarlierStartDoesNotCount`, `TestTransferChangesNothingIfTheDestinationIsUnsuitable`, the C leaf's failed sync, the history benchmark | More assertions |
| `tools/zone-check` | No allowance of 0.4 s for a report, and the clone's excuse ends at the first `duplicate`. **Weaker in one case, and correct:** after lost history, a holder may have another ID while its close is unanswered. |

## Sixth model review

Another model that wrote none of these changes read them, and ran the tests that it changed.

| Check | Verdict |
|---|---|
| Delay on real processes | Stricter for a busy machine, but **weaker in two cases.** Many small lags could excuse a delivery on a machine that was not overloaded, and a stall of both probes counted twice. The earlier evidence of an overload is now needed too, and a stall counts once. |
| Checker: `bulk` | Never weaker: the allowance is at most the earlier one |
| Checker: a catch-up of 15 s by default | Stricter: scenarios had no bound, and random runs keep 8 s |
| Checker: no deadline for a clearance in the 5 s after an outage | Part of a new rule, but **too wide:** it hid [a known bug](../bugs/sole-voter-late-after-restart.md). Now 2 s, as for deliveries. |
| `TestRejectionIsAMiss` | As strict: the same assertions, and its earlier case is now a violation. One voter's full disk excuses a rejection, although the others have a quorum. |
| Checker: outages | Let 4 of 5 restarted voters count as a quorum. Now a restarted voter needs an admitted majority or every voter, like the product. That is weaker, and K22 has its own expected failure. |
| `TestMonitorSumsMachinesTowardAPausedReceiver` | As strict: a longer pause, and still exactly 64 against 65 datagrams |
| `TestPositionAfterTheEndOfItsGenerationGetsAGap` | Stricter: the exact gap, in place of one that covered two handled messages |
| The simulator's application presents the end of each epoch | As strict: no rule changed |

## Seventh model review: since `ff06d7e`

Another model that wrote none of these changes read every modified or deleted line of the tests, checkers and tools. No existing scenario changed.

### Weaker, and narrowed

| Check | What passed | Now |
|---|---|---|
| Promise check: an immobilization's 409 | One near a backup of the robot, or the kill of any site. A rejected statement also excused a later override. | Only near a restart or move of that robot, or the kill of its site. A statement that is rejected at its only attempt excuses nothing. |
| Zone check: `clear_is_closed`, `unsupported_blocks` | A closure ID that no call returned, even after the recovered ledger had answered that close | Only until that answer, or if the answer came from the lost history. Four runs with 23 forced recoveries passed both rules, and six of their answers had such a closure. |
| `TestAnUnknownPositionUpdateIsResolvedBeforeTheNext` | It set `AsOf`, so the default was not tested | With and without `AsOf` |

### Accepted

| Check | Verdict |
|---|---|
| `TestCopyCannotConfirmTheMessageOfAnotherSite` does not wait for the copy to be ready | As strict: the copy must still hold the message. It fails if relays forward a duplicate's claims. |
| `TestReturningRobotHasTheStateWithoutTheMissedChanges`, `TestCopyThatRestartsStillWaitsUntilTheOriginalHasNoValidState` | A restarted robot blocks for longer, because the earlier limits required the [false clear of K2](../bugs/k2-copied-key.md). It must be current sooner. |
| Unit tests of a message's clearance let the targets outside the zone confirm or become stale | Weaker for how soon a zone is clear, as is [the product](../bugs/k3-robot-outside-zone.md). As strict for blockers. `clearance_validity_test.go` tests the wait. |
| `TestCallFromBeforeALaterChangeIsRefused` | Stricter: two cases expected a retry that was [a bug](../bugs/batch2-1-repeated-immobilization.md). Another test has both, and expects a 409 without a call time. |
| `TestSecondReleaseLogReplaysUnchanged` has two logs under `-short` | Weaker only under the race detector. The full run replays all. |
| The token ID in `TestRevocationReachesEveryGatewayAndEndsStreams`; the wait for voters in `TestRemovedGatewayReportsItsRemoval`; the gated robot's `ID:handled`; `stall_refetch` | As strict: only the setup changed |
| `TestLostHistoryClosesEveryZone`, the stored snapshot, the client's call that is too old | As strict: exact values of the present behavior |
| `TestPauseAcrossAChangeOfLeaderDoesNotDelayExpiry` | Stricter: 100 ms in place of 30 s. It sets the clock's lag instead of causing it. |
| Expected failures that became ordinary tests | As strict or stricter |
| The script of K11, deleted | It held when run again. A unit test has its case. |
| The expected failure of K28 | As strict: the same rule, and any other violation fails. `lossy-failover.yaml` still runs with one seed. |
| Two testers' scripts reopen a stream that ends with a [503](../bugs/clients-2-watch-on-cut-off-gateway.md) | As strict: the same check of every clear event |
| Promise check and fault check: an unverified site | Stricter for `complete`. It must be verified after the drain, unless the message has expired. |
| Promise check: a device after its fault | Stricter: 2 s in place of 5 s. A refetch gains only the time of further faults. |
| Checker: no deadline for a clearance near an outage | Stricter: 2 s after it, in place of 5 s |
| The sixth review's other repairs; `max_growth`; three variants of random runs | Stricter. The soak was not run with the new limit. |
| Planted defects | Four more. Two more seeds of `devices.yaml` are weaker for its defects, and stricter for the unmodified build. |
| `.ci/run` | Adds the zone check. Its longer timeouts of `go test` are no test's limit. It omits the promise check and the fault check, whose limits for P5 fail on a busy machine. |
| Tests of the undone fixes of K18 and K22 | Deleted with those fixes. Both bugs have their earlier expected failures, and `TestUsualLoadIsAdmittedHoweverLateDevicesAre` is as before. |

### A false alarm of the promise check

One of seven runs reported `recovery false_clear` for a robot that had restarted with an unwritable disk. Its record was not kept. The rule assumed that the closure
is in the last batch of the robot's log, which a restart must sync again. But a later batch proves that the closure was synced, and the robot then rightly confirms it.

| Restarts on real processes | With a later batch | Reported | Without one | Reported |
|---|---|---|---|---|
| Under the tool's faults | 1, a zone state after the kill of its site | 1 | 126 | 0 |
| With a commit before about half of the kills | 7 | 6, and the run ended during the last | 9 | 0 |

The tool now reads the killed robot's log, and requires the block only if no batch follows the closure. With those commits it then reported none of 18 restarts.

## Eighth model review

Another model that wrote none of these changes read the seventh review's repairs and the later changes of existing tests. It ran the two Go tests, but neither the promise check nor the zone check.

| Check | Verdict |
|---|---|
| Promise check: an immobilization's 409 | Stricter: fewer faults excuse it. A statement that is rejected at its only attempt neither excuses an override nor replaces the previous statement. |
| Zone check: `clear_is_closed`, `unsupported_blocks` | Stricter: the exemption has one more condition |
| `TestAnUnknownPositionUpdateIsResolvedBeforeTheNext` | Stricter: the same assertion, with and without `AsOf` |
| Promise check: a restart with an unwritable disk | Weaker, and needed: the block is not required if a frame's synced bytes lie past the closure. The parser matches the documented format, and the required coverage still includes a restart that must block. The tool trusts the synced bytes that the robot wrote. |
| `TestDelayedPositionRequestClearsNoZone` repeats its last, fresh report while the response has `lapsed` | As strict for a false clear: the assertions on both delayed reports are unchanged. Weaker for recovery: it repeats for up to 30 s, even without a pause. `TestOnlyItsSourceRenewsAPositionAndOnlyBeforeItLapses` still requires that one report restores a lapsed position in the ledger. |

The author of the last change saw the test fail once on a busy machine, and in 6 of 6 runs with pauses of 450 ms, after which [a report may be older than its predecessor](../bugs/shortened-ttl-ignored.md).

## Ninth model review: since `852b700`

Another model that wrote none of these changes read the modified and deleted lines of the tests, checkers, scenarios and tools, up to `00aa7d9`. † marks a change that its author had not listed.

### A change that hid a bug

`TestReceiptOfAFormerMatchCannotMeetAPartialThreshold` got a label in its selector, because no member could cease to match a site and a class. A removed one does, and [its receipt then completed a message](../bugs/checks-1-removed-member-meets-count.md).
An expected failure has the former selector. Both checkers rest on the same premise: they accept every receipt toward a count.

### Weaker, and restored or narrowed

| Check | What passed | Now |
|---|---|---|
| Checker: a count that is met | An unverified site that no fault explains | A violation again. `TestCountThresholdExcusesNoUnverifiedSite` fails without that. |
| Promise check: a count that is met | An unverified site after the drain, if the status claimed any expiry | The expiry must be due, as for other thresholds |
| `TestWindowRaisesItsBaseWhileItStillShrinks` | A base up to 18 ms too low | Exactly 80 ms, as before |
| `TestTwoWindowsLeaveAConnectionForPolls` † | No free connection in 75 of 100 samples, in place of 0. The mock's sleep caused about 45. | The mock returns at once, and the limit is 25. The page needs some: 1 to 3, and up to 16 on overloaded cores. Without its fix it has 100. |
| The expected failure of K28 has 5% loss | No test ran the scenario with 3% any more | A second test runs it with the former seeds. Any other violation fails it. |
| Seven audit tests call `skipAgeMeasurement` | Copied events were never pruned by a measured age | `TestCopiedEventsExpireOneRetentionAfterTheCopy` covers that. The seven are as strict for wall clocks. |

### Weaker, and accepted

| Check | Reason |
|---|---|
| `TestSelectorsRejectUndeclaredSitesAndZones` repeats a request for up to 10 s † | Only after the 409 for a silent site. The final assertion is unchanged. |
| `TestClearanceFollowsPositionsAndOverrides` and `TestClearanceWatchIsNotClearWithoutAQuorum` repeat a request whose answer asks for that | As strict for a false clear. They would miss a needless refusal of the first attempt. The stall that they allow for was inferred, and not reproduced. |
| The dashboard test clicks through the DOM | It would miss a covered link. The HTTPS test still uses the pointer. |
| `TestPositionInALostHistoryGetsAGapForItsSequences` waits for `claimTimeout` | That is the cost of [K11's fix](../bugs/k11-gap-covers-handled.md). It delays a `safety` offer too. |
| Three ledger tests report a robot as connected. Three others, and `recoverAndRelease`, immobilize robots before a release. | Weaker for availability, as is [the product](../bugs/k8-forced-recovery-forks.md#the-robots-as-a-quorum). Their assertions are unchanged, and `fork_quorum_test.go` has both new rules. |
| `TestNamedMemberThatMayHaveLostItsLabelMeetsNoPartialThreshold` fails the message only at its expiry | A local robot can meet the count until then. It still excludes `complete`. |
| `TestCallsOfAMachineWhoseClockIsAheadKeepTheirOrder` permits a refusal of its first call | Another test requires that refusal. The final assertion is unchanged. |
| `TestSiteRecoversWithinFiveSecondsOfAFloodOfClosures` injects reports of saturation | Its former body remains an expected failure. |

### As strict or stricter

| Check | Verdict |
|---|---|
| `TestDelayedCopyOfAPurgedPublishIsRefused`, `TestOutcomeWithAnUnresolvedSite` | Exact values of the present behavior, and another case keeps the former expectation |
| `TestWipedRobotWithACursorOfALostHistoryDoesNotConfirmTheRecoveredTail` | An exact state that still excludes `delivered` |
| `TestLostSafetyMessageOfAnotherSiteEndsWithItsRetention` | It also rejects an early end. A robot that gets no answer has no expected failure, since [it must wait](../bugs/relays2-2-damaged-purged-safety-message.md). |
| Two audit tests with real hours; `TestCallFromBeforeALaterChangeIsRefused` †; the ring of three sites | The same or more cases |
| `TestRepeatedImmobilizationOfAClockThatIsAheadIsRefusedAfterAMove` | Stricter: a 409 without a call time, in place of a 412 that permitted a repetition |
| `TestLongRingOfOneWayLinksIsAPartition` | It still fails unless the message is `pending`. |
| Other expected failures that became ordinary tests † | The same limits and seeds. That of a sole voter passes because the product [waits 1.5 s less for witnesses](../bugs/sole-voter-late-after-restart.md). |
| Mocks that answer `/healthz`; the failover delay and the window of two client tests; `AcceptLinks` †; `ContinueReplay` †; the sender's site; restarts without fallback gateways † | Only the setup changed |
| The stored snapshot †, the CBOR schema †, the golden `FeedRoster` † | Only new fields, and a message that no release has |

## Tenth model review: since `0a311c4`

Another model that wrote none of these changes read every change to an existing test, checker or tool, up to `2f08566`. It did not run them. No scenario, seed or limit changed. † marks a change that its author had not listed.

| Check | Verdict |
|---|---|
| Both checkers: only the receipts of verified sites meet a count | Stricter for a false `complete`, and still one expected outcome. Weaker for availability, as is [the product](../bugs/checks-1-removed-member-meets-count.md). No test of either checker plants that false `complete`. |
| `TestCountThresholdIsMetWhileASiteIsSilent` | As strict: exact outcomes, and the other cases still require `complete` |
| `TestReceiptOfAFormerMatchCannotMeetAPartialThreshold` | Restored to its selector without a label |
| `TestReceiptOfAMemberRemovedBeforeThePublishMeetsNoCount` is an ordinary test † | Stricter: exactly `pending`. It would also pass if the receipt never arrived, but `TestReceiptOfARemovedMemberMeetsNoPartialThreshold` injects one. |
| The probe of `measurePowerCut` polls the delivered count | The same count and timeout. It no longer requires `complete`, and its figure can be 50 ms higher. |
| `TestCallFromBeforeALaterChangeIsRefused` and `TestImmobilizationThatArrivedBeforeAMoveGetsNoCallTimeIfItsClockIsAhead` | Stricter for a false clear: a final 409 replaces the repetition, which [was the bug](../bugs/order-1-immobilization-after-failover.md). A correct clock must still succeed. |
| `TestRepeatedImmobilizationOfAClockThatIsAheadIsRefusedAfterAMove` is replaced | As strict: the case "move before the repetition" has its delays and assertions, and a further change after the move. |
| The four tests of `consensus/departure_test.go` are deleted † | Accepted: each called the code of [an undone fix](../bugs/k22-interrupted-forced-recovery.md), and came with it. K22 keeps its expected failure. |
| `TestDelayedCopyOfATransferLeavesAReturnedRobotInItsSite` repeats a transfer after a 503 † | Stricter for the delayed copy, which needs a definite answer. It would miss a needless first 503. |
| `TestCopyOfAFirstPublishIsNoReplay` is deleted, and `TestDelayedCopyOfAPurgedPublishIsRefused` expects a replay again † | Weaker, as is the product, whose fix was undone. The new client test covers only a publish without a key. |
| The throttle of the bug check's proxy † | It drops and delays nothing until a script sets it. |
| The CBOR schema †; the promise check keeps the counts of sites † | Only new fields |

## Eleventh model review: since `2f08566`

Another model that wrote none of these changes read the changes to existing tests, checkers and tools, up to `0ab1db2`. It ran only the checks that it restored, and `stop_guarantee`. † marks a change that its author had not listed.

### Weaker, and restored

| Check | What passed | Now |
|---|---|---|
| `TestClientCommitsAtANodeThatParsesOnlyBareIDs` † | Any cursor that ends with the ID | The first commit is exact again. |
| The promise check accepts 202 for a revocation, and `checkTokens` requires it | A 202 although every other site has confirmed | `TestRevocationThatEverySiteConfirmsIsAnsweredWith200` excludes that. |

### Weaker, and not restored

| Check | What it would miss |
|---|---|
| `TestTwoWindowsLeaveAConnectionForPolls` judges the shortest of 10 cycles † | A page that holds its stream too long in only some cycles. One that always does still fails, and so does a quick reopening. The former samples measured the browser's CPU too: 38 of 100 on a starved machine. An exact test needs the page's own order of events. [Replaced](#twelfth-model-review-since-6ac1ff5) by one. |
| Go tests replace the script of batch7-5 | A defect between a real forced recovery and the bridge's history, which the tests write themselves |
| A system test replaces the script of admin-9 | A difference between the simulated change of voters and that of the released binary |

### Weaker, and accepted

| Check | Reason |
|---|---|
| `stop_guarantee` of `tools/zone-check` counts a revived closure | Its period began at the same close before. Only the end moves, and only for an answer that lists the holder. In a synthetic record, both versions report an answer 1.3 s after the close. Both also count the time of a lost close. |
| `TestReceiptOfARemovedMemberMeetsNoPartialThreshold`, `TestReceiptOfAFormerMatchCannotMeetAPartialThreshold` | Exactly `pending` while others can meet the count, and `failed` once they cannot. Both still exclude `complete`. |
| `TestMessageInAPublishedGapIsNotAppliedAfterAWipeOfNodeAndBroker` has a history directory | An expected failure keeps the loss of every record. |
| `TestMessageThatPrecedesTheFirstWitnessDoesNotComplete` first lets its robot store a relay list | Without that it was no witness, for which an expected failure remains. The outcome is now exact. |
| `recoverAndRelease` repeats a release after a 503, and two tests of `fork_quorum_test.go` expect further refusals | Weaker for availability, as is the product, and stricter for a false clear |

### As strict or stricter

| Check | Verdict |
|---|---|
| Expected failures that became ordinary tests: batch8-3 †, batch10-4, K9 †, K13, K35's ring of four, ledgerfixes-1, REVIEW-2 | The former symptom now fails them. |
| `TestRobotThatRanAloneLikeItsCopyCanKeepItsKey` | It calls the operation that its comment asked for, and requires the block until then. |
| `TestUndeclaredZoneStaysClosedOnAnEmptyDisk` is replaced | The system test requires that the wiped robot has no valid state. |
| `TestEncodedBaseHasEveryGenerationEnd`; the script of K25; further assertions in the tests of a bridge † and a revocation † | Stricter |
| The expected failure `TestDelayedCallWithoutLedgerTimesUndoesNoLaterChange` repeats its call | The same symptom, and a fix must refuse every repetition. |
| Proxies that pass a reading of the ledger's time; two ordered mock gateways; an older call ID †; test fixtures † | Only the setup changed |
| The stored snapshot, the CBOR schema †, the OpenAPI test † | Only new fields and operations |

## Model review of the checks for batch18-1

The reviewing model wrote neither the checks nor [the fix](../bugs/batch18-1-copy-keeps-binding.md).

| Check | Change | Verdict |
|---|---|---|
| `TestConfirmationOfAStartWithoutAnIDKeepsTheBinding` | It accepts a start without an ID in place of the formerly bound machine. | The old assertion was the bug, and the next test requires its opposite. **Not as strict:** it no longer showed that the address rule survives, and [that had ended](../bugs/confirm-1-copy-without-id.md). A new test requires it. |
| `TestConfirmationOfAnEarlierReleaseLeavesTheKeyToNoMachine` | `NoMachineID` replaced the ID 0, which a relay of an earlier release sends. | **Narrower.** It now runs with both. |

## Twelfth model review: since `6ac1ff5`

Another model that wrote none of these changes read the changes to existing tests, checkers and promises. It ran the ledger's tests and the checks that it restored. † marks a change that its author had not listed.
No scenario, seed or rule of the lab's checker has changed.

### Weaker, and restored

| Check | What passed | Now |
|---|---|---|
| The API tests' `sendRequest` repeats a request without headers at most twice after the 503 that asks for it, which a stalled gateway rightly gives | A gateway that always dates requests too early, and a 412 with the same text | Only a 503 is repeated. `TestConsecutiveChangesOfAMemberNeedNoRepetitionWithoutAStall` fails if requests are dated 300 ms early. A rare needless 503 still passes. |
| The zone check's `stop_guarantee` dates a closure of `recovery` from the loss before its first sighting. After a refused release and a further loss, it had reported 98 true answers. | An early guarantee for a closure that was released, and returned with a later loss | Only sightings after its last successful release count. |

### Weaker, and accepted

| Check | Reason |
|---|---|
| P2 lets expiry wait up to 14 s for a restarted target † | That is the cost of [batch12-1's fix](../bugs/batch12-1-cursor-wait-outlasts-retention.md). Tests bound it, and require that clearance still ends on time. |
| `TestWipedRobotConfirmsAMessageWithAShortRetention` replaces the inbox's expected failure of batch12-1 | It requires `delivered` from a whole fleet. Its robot is wiped and not crashed, which the ledger does not distinguish. |
| The expected failures of batch12-2, batch17-1 and clients5-5 have narrower triggers † | Each former case is now a regular test. That of clients5-5 acknowledges the property `id`, and the payload's remains the expected failure. |
| P5 lists random-1 and seed 202 † | They are defects, and no conditions. Seed 202 was only in the journal. |

### As strict or stricter

| Check | Verdict |
|---|---|
| `TestDowngradedRobotRegistersFromItsAddressOrAfterAConfirmation` | Stricter. Accepting every machine after `--machine none` was [t-clients-1](../bugs/t-clients-1-confirmation-unbinds-key.md). |
| `TestTwoWindowsLeaveAConnectionForPolls` judges each of 10 cycles inside the page | Stricter than the shortest cycle, and independent of the browser's CPU. Its author saw it fail without its fix, with a reopening after 20 ms, and with every seventh stream held for 100 ms. |
| `TestRevocationOutlivesTheRecoveryOfItsSite` | It keeps an expired revocation, which accepts no further token. The former assertion now applies to a pruned table. |
| `TestGapAfterManyColdStartsCoversNoHandledMessage` | Stricter: each of 40 gaps, in place of the first of 17 |
| `TestCopyOfAnExecutedRemovalExcludesNoVoter`, `TestAuditExplainCreditsNoReceiptToTheSuccessorOfAName`, `TestCopiesOfAPublishThroughDifferentReleasesAreOneMessage` †, `TestGenerationEndsDoNotDependOnWhenTheBaseWasDecoded` †, `TestEverySequenceOfStartsAndConfirmationsAdmitsOnlyTheOwner` † | Further cases, or fewer exemptions |
| The expected failures of upgrade5-6 and batch15-3 † | Regular tests with the same assertion |
| The CBOR schema † | New fields. The one removed key, 93 of a request, was in no release. |

### Later changes, up to `8248d05`

The same model read these, and ran nothing for them.

| Check | Verdict |
|---|---|
| `TestOneDeviceRevealsThatTheClocksOfAllVotersHaveStopped` has a second robot | As strict. It had killed its only robot, and that case remains as the expected failure `TestSiteWithoutRunningDeviceNoticesThatTheClocksOfAllVotersHaveStopped`. |
| `TestFailureOfTheOnlyLeafOfTheLeaderAddsAtMostTwoSecondsToAClearance` | A regular test with the same assertion |
| A copy of the tester's script for [ZONES-8](../bugs/zones-8-lost-declaration.md) waits for any state of the recovered ledger, since the socket has no current one during a recovery | Accepted: a state that is not current permits no motion. It still fails if a current one lacks the zone, and now also if the state after the new declaration does. |
| The first case of `TestClosureOfAForkClosesTheZonesWithAnOffsetBetweenVoters` is an expected failure, since [that half of the fix is reverted](../bugs/clocks-1-fork-end-with-offset.md) | See below |

### The last changes

A further model that wrote neither of these read both.

| Check | Verdict |
|---|---|
| The fork test above | Weaker, as every expected failure is. Its scenario and condition are unchanged. |
| The promise check's unwritable disk also fails every sync. Since [batch18-2's fix](../bugs/batch18-2-crash-on-full-disk.md), a node that cannot write proves its last batch by a sync, so the rule had reported 16 true clearances. | Accepted, with the rule unchanged. It no longer catches a node that trusts a second `fsync`, and never reaches the uncached read. `TestMessageOfAFailedSyncIsNotConfirmedAfterACrashOnAFullDisk` catches that, in memory only. |

### Changes after `8248d05`

A model that wrote neither change read both, and ran each test against altered product code.

| Check | Verdict |
|---|---|
| `TestStoredSnapshotKeepsSettingsSourcesAndDuplicates` expects `LacksSequence` to be false, since its snapshot predates that field | As strict. Only the expected value is reset, the stored snapshot is unchanged, and every field is still compared. It fails if a restore sets the field. |
| `TestAuditExportChecksScopesAndParameters` no longer searches an event's position for `s00` ([ci-1](../bugs/ci-1-substring-of-epoch.md)) | As strict: a position has only an epoch and a number. Each line must now also be an event of `s01`. It fails if the token's sites are ignored or a detail names `s00`, and passes with `s00` in every position. |

### Checks that depended on an incidental value

[ci-2](../bugs/ci-2-incidental-values.md) has the causes, and how each check was made to fail.
A model that wrote none of the changes in this section and the next two reviewed them, by reading unless a verdict names a failure.

| Check | Verdict |
|---|---|
| `TestRestartKeepsItsPortAndACopyGetsAnother` draws up to 100 keys, and requires the exact port of one | Stricter: it also requires the exact port. A key whose port is taken says nothing about the product. |
| `TestBrokerModeWaitsForASubscriberAndNeverReportsApplied` starts the bridge once the node has the message | As strict: every assertion is unchanged, and the test had always assumed that order. |
| The brokers of the smoke tests of `bench/` listen on a random loopback IP address | As strict: no workload, limit or assertion changed. |
| `.ci/run` fixes the seed of the property tests, with the same number of cases | Each run is as strict, but repeated runs no longer try new cases. Accepted, because it hides no failure: no property test had failed, the seed was not selected, and all 14 passed 1,000 fresh cases each in this review. A failure must never be answered with another seed. |
| `TestSiteTokenRemovesNoVoterOfAnotherSite`, `TestTokenLifecycle`, `TestResendNeverFollowsANewerVersionOrReplacesAClosure`, `TestZoneCommandsAndTheirExitCodes` and `TestSocketServesZonesPayloadsAndAcknowledgements` require a status with its text, in place of its digits | Stricter: each new text contains the former one. |
| `TestBareNameOfATransferredRobotIsAmbiguous` requires the phrase with both sites | Stricter, for the same reason. |
| `TestOperateAFleetWithTheInstalledBinary` waits for `changed: 2.`, in place of `2` | Stricter: the count must be exactly 2. |

### Positions at the upgrade

Since [t-ops-2](../bugs/t-ops-2-positions-after-a-cold-upgrade.md), the revised rules end the first release's positions at once.

| Check | Verdict |
|---|---|
| `TestPositionsFromBeforeTheUpgradeLapse` runs under the second release's rules, which keep the remaining `ttl`. `TestUpgradeRevivesNoPositionFromBeforeAColdStart` covers the revised ones. | **Weaker without need.** It had also checked that a later report gets the first release's `ttl` under the revised rules, and the tests of positions and upgrades passed if the switch forgot it. A third round now checks that, and fails then. |
| `TestLedgerUnderTheFirstReleasesRulesClearsNoZone` and `TestUnresolvedSitePreventsMessageClearance` report the positions after the upgrade. Their expectations are unchanged. | As strict. The first still fails if the immobilization survives the upgrade. |
| `TestLateAnswerWithTheLedgersTimeDoesNotReorderReports` waits 250 ms between its reports, the margin that the ledger gave a delayed report before [t-core-1](../bugs/t-core-1-close-reports.md). It still fails if the client does not repeat a slow reading. | Weaker in timing, and needed: such a report can now lapse the position if it directly follows another, which is that fix's recorded cost and clears no zone. The review saw it fail with a single reading. |

### Other changes after `cf77366`

No existing checker, script or promise changed, and `.ci/run` only as above. Added tests are omitted.

| Check | Verdict |
|---|---|
| `TestMessageInAPublishedGapIsNotAppliedAfterTheLossOfEveryHistory` stops the bridge before it removes the history ([ci-3](../bugs/ci-3-tests-in-real-time.md)) | As strict. The history is now certain to be lost, as the name says, and the condition is unchanged. |
| `TestSmokeRun` of `bench/` builds before its first run, and logs the violations | As strict: it still requires no violation. The compiler's load was no part of the workload. |
| `TestAuditExplainsAClearanceAfterTheLeaderIsLost` and `TestSecondReleaseLogReplaysUnchanged` share a helper with a new test | As strict: the code only moved. |
| The tests of `internal/gateway/api` take the exclusive lock ([ci-3](../bugs/ci-3-tests-in-real-time.md)) | As strict, by a model tester's review: no assertion, deadline or workload changed, and they lose only the incidental load of other packages. |
| `ExampleNode_Zones` acknowledges a state that is not current | It is only compiled, and follows the example robots. |

### Changes after `0889624`

A model that did not write them reviewed these. No existing test of `internal/ledger` or `client` changed.

| Check | Verdict |
|---|---|
| `cbor-schema.txt` lists two more fields of `positionReport` | As strict: no line changed, and both fields are omitted until the revised rules set them. |
| `TestReplacingEveryVoterOfAFirstReleaseSiteIsRefused` and `TestFirstReleaseGatewayGetsNoChangeOfEveryVoter` | Stricter: each keeps its cases, and adds an unreachable and a recovering voter. The first no longer counts a health query, which changes nothing, as a call of the ledger. |
| `TestAuditExplainCreditsNoReceiptFromTheFormerSiteOfARobot` shares a helper with a new test | As strict: the code only moved. |

## The donor of a foreign disk

At `72af9b29`, one run of `tools/fault-check` failed the rule `foreign_disk`: a robot started on a copy of another's directory. The donor had started 115 ms before it, on an empty disk. That run's record was not kept.
A node writes `owner` before any other file, so a copy without it has no data, and any node may start on it. An experiment gave the same symptom: copies taken 2, 10 and 20 ms after the donor's start were empty and were accepted, and those taken after 30 to 300 ms were refused with exit code 1.

The fault now repeats the copy until it has any file other than the temporary one of `owner`. The expected exit code is unchanged.

## Names that silent sites may have too

`TestOperateAFleetWithTheInstalledBinary` expected three messages to newly enrolled names to be `complete` while 59 sites had never answered. That is [the wrong answer of K35](../bugs/k35-one-name-in-two-sites.md).
Their selectors now have `site=rotterdam`, with the same assertions, and a fourth message without it must be pending with unverified sites.

## The threshold of a resend

`TestResendReachesOnlyTheDevicesThatMissedAPatch` relied on a copy requiring all of its targets, and a copy now [keeps the original's threshold](../decisions/resend.md#threshold). Its two resends pass `--threshold all`, and its assertions are unchanged.

## A failed safety message, and names in the client's tests

| Check | Change |
|---|---|
| `TestStatisticsCountAFailedMessageWithAPendingTarget`, an expected failure | Replaced by `TestStatisticsHaveTheTimeOfTheLastFailure`: the same refusal must show in the statistics, as a failure instead of a pending message. |
| Four tests of `client` that closed or released a zone with empty names | They use real names, with the same assertions. |
| The backup drills in `e2e` | Stricter: the robot has connected before, and keeps its data directory. |

## Lookahead and parking in fault-check

Two rules got an exception that the manual states. Neither applies in the profiles that existed before, which have no lookahead and no parking.
[The promise check of the release](release-promise-check.md) has the runs. No second model has reviewed these changes.

| Rule | Change | What covers the exception |
|---|---|---|
| `clear_confirmed` | The next permit of a robot in the profile `operations` may lack the closure | `lookahead`, `no_entry` |
| `clone_blocks`, `clone_detected` | A zone may be clear if it lists the duplicate as parked by an operator | `parked_listed`, `parked_no_lease` |

In `site` too, a loss of history now begins only once every robot has registered. A robot whose only registration is lost has the default `max_staleness`, which the rules do not model.
