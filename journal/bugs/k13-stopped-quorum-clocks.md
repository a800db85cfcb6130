# K13: stopped clocks extend positions, immobilizations and freshness

- **Found by:** a model review of the rules for [stopped clocks](../decisions/stopped-clocks.md).
- **Symptom:** all voters are paused as virtual machines. An immobilization or a position then lasts longer by that pause.
- **Cause:** voters compare their clocks only with each other.
- **Fix, partial:** a relay dates its sightings by counting on from the last ledger time that it got. A date ahead of the leader's upper clock proves a loss, which the leader adds.
- **Second fix:** each report of a relay has the Poll tokens of its 8 devices with the lowest indexes. The leader counts ledger time on them, and adds the time that most of them, and at least two, have reached.
  Tokens count only after they have followed ledger time as microseconds.
- **Failed attempt:** counting on the relay, which needs no new field. After the pause, both devices that were traced had moved to another gateway.
- **Failed attempt, for the first answers:** a clear answer that rested on a position's `ttl` or an immobilization waited until most sampled devices had a sample dated after the request.
  The expected failure then passed with seeds 1 to 8. But every such answer took 1.25 to 2.0 s, with or without a pause, and 9 of 100 random simulations (seeds from 7100000) missed P5, against none.
  `TestRandomRunsPass` failed. So did `TestImmobilizationEndsOnTimeWhileTheLeadersClockStopsTooBrieflyForAnElection`, because the immobilization ended during the wait, which also rules out waiting only for immobilizations. It was undone.
- **Third fix:** a device closes its link when the lease lapses on its own clock, so an acknowledgement on a link that is 3 s old rules out a longer pause. A clear answer that rests on a deadline waits for one of a packet sent since the request, or else 2.5 s for the reports.
  The leader pings three leaves beside its linearizable read. A stream needs only one such proof, since a client deducts a later pause by `elapsed_ms`.
  Its cost: three pings for each request, a radio round trip for a single read, and up to 2.5 s in the 4 s after all of the leader's leaves have fallen silent. The effect on closure latency at scale was not measured.
- **Fourth fix (t-history-1):** a model tester of stopped clocks paused all voters during a request with `wait`. It returned clear 16 s after the end of an immobilization, because one proof covered the whole watch, and a single answer has no `elapsed_ms`.
  A wait now confirms a clear result by a single read, and a single read that has waited for a provisional cause needs a new proof. That costs a wait one more read and radio round trip, and a message's clearance one more audit event.
  Tests: `TestClearanceWaitIsClearOnlyByASingleRead`, `TestReadThatWaitsAcrossStoppedClocksCountsNoEndedImmobilization`.
- **Fifth fix, a leader without a leaf:** voters tell each other once a second whether they have leaves. A leader without a proof of its own asks them to ping theirs, and otherwise waits the 2.5 s.
  The answer has the voter's clock and the time at which the link opened. The link must precede a clock probe that is 2.5 s old on the leader's clock.
  Its age on the voter's clock would not do: a voter that stops 3 s before the leader and resumes 3 s before it has an old link and reveals no loss.
  Cost: a radio round trip and up to 50 ms for such a leader's clear answers, and [random-1](random-1-clearance-waits-for-dead-leaf.md)'s wait now follows the last leaf of all voters.
- **Sixth fix, one running device:** a jump of its clock looks exactly like a pause of all others. Adding its lead would shorten the detection of duplicates and the wait for a predecessor, so that was not built.
  The leader instead stamps its next command with a new `ClockID` and `FollowsGap`, which ends all positions and immobilizations in every release, and is safe in both cases.
  Cost: that also happens when the clock of the only sampled device jumps forward by over 2 s, in any site. Closure messages keep the pause in their retention, as after a cold start.
- **Seventh fix, a change of leader:** the leader sends its followers the last samples of 8 devices each second.
  Of 72 simulated orders and offsets of stopping and resuming, 34 gave a false clear answer without those samples, and none with them.
  Requests that were sent directly to the first voter to resume were still clear for up to 0.5 s, since its links were old enough before any report had reached a leader.
  A voter that is elected within 2.5 s after it has known no leader for 1.5 s, or after its start, therefore withholds such answers for 1.1 s. Then none of 240 combinations gave one, with each of 4 seeds.
  Counting from the last contact with a leader failed, because the former leader is heard briefly when it resumes.
- **Eighth fix (t-b19-2):** a model tester of stopped clocks ended an immobilization in the last 3 s of a pause, and got clear answers for 3.6 s after it, since the devices' count omits that much.
  A pause that the devices reveal now also declares a gap. Adding the margin instead would shorten the same waits as in the sixth fix. The samples stay valid across that gap, so a second pause is still revealed.
  Cost: every position and immobilization ends after such a pause, as after a cold start, and may do so again within a second as further devices report.
- **Cost:** up to about 150 bytes for each report. The count omits about 4 s, for a poll's delay, and 2% of the pause. A majority of sampled devices whose clocks jump can lapse positions early.
- **Still open:**
  - A pause of under about 5 s is within that margin, and extends deadlines by its length. In the simulator, one of 4.5 s was missed with 3 of 4 seeds, and one of 4.8 s with none.
    A pause that only a relay's clock reveals keeps 2% of its length and up to two reports.
  - The first answers, until the next report, if no voter has a leaf on a link that is 3 s old. Voters of the earlier releases give no proof and keep no samples.
  - A site in which no device runs through the pause. Without a clock that has run, the nodes see the same events with and without it.
  - A device's own clock. It sees the same instructions with and without the pause until a packet arrives, so only its hardware can help.
    The node already uses what the systems offer: `CLOCK_BOOTTIME` and the count of suspends on Linux, and the wall clock's lead elsewhere.
- **Tests:** `TestRelayRevealsThatTheClocksOfAllVotersHaveStopped`, `TestImmobilizationEndsWhileTheClocksOfAllRelaysStop`, `TestOnlyAMajorityOfDeviceClocksRevealsLostTime`,
  `TestFirstAnswerAfterStoppedClocksCountsNoEndedImmobilization`.
  For the fifth to eighth fixes: `TestLeaderWithoutLeafCountsNoEndedImmobilizationAfterStoppedClocks`, `TestVoterProofNeedsALinkThatPrecedesAnOldProbe`, `TestOneDeviceRevealsThatTheClocksOfAllVotersHaveStopped`,
  `TestJumpOfTheOnlyDeviceClockDeclaresOneGapAndAddsNoTime`, `TestNewLeaderNoticesThatTheClocksOfAllVotersHaveStopped`, `TestFirstAnswersOfALeaderThatResumedEarlierCountNoEndedImmobilization`,
  `TestTimeThatTheDevicesRevealReachesTheFollowersAtOnce`, `TestImmobilizationThatEndsLateInAPauseOfAllVotersCountsNoLonger`, `TestSecondPauseOfAllVotersIsRevealedSoonAfterTheFirst`.
  `TestImmobilizationThatEndsInAShortPauseOfAllVotersCountsNoLonger`, `TestVotersWithoutLeavesCountNoEndedImmobilizationAfterStoppedClocks` and `TestSiteWithoutRunningDeviceNoticesThatTheClocksOfAllVotersHaveStopped` are expected failures.

## A device that stops with the voters (t-b23-1 and t-b23-2, open)

A model tester of the last fix stopped one leaf together with all voters, as on one paused host. `6ac1ff5` has both cases too, and no fix was tried.

- With one other running device, the two samples disagree and neither is a majority, so the pause is never revealed. `TestRunningDeviceRevealsAPauseOfAllVotersAndAnotherDevice` is the expected failure.
- With more, the zone is clear for about 1 s after the pause. The stopped leaf's link probably survives, and its acknowledgement counts as a proof. `TestFirstAnswerAfterAPauseOfAllVotersAndOneLeafCountsNoEndedImmobilization` is the expected failure.
  It shows the bug with each of 8 seeds, and has no clear answer if that leaf's clock runs.

## Model review

**The proof for a device's own clock holds.** A round trip before each answer would only move the pause to after that round trip. The other open cases are not proved.
The reviewing model did not write the argument, and ran nothing for it.

## One challenge in place of the proofs

A [model review](../reviews/export-and-upgrade.md#undecidable-rows) found four of the five expected failures decidable. Three had one cause: any one leaf of a voter
proved that *that voter's* clock had run, and the rest (link ages, proofs between voters, the wait of a new leader) carried that statement to the leader.

Now the leader decides from the devices' own tokens. It sends a challenge to every relay, which pings the 7 sampled devices with the lowest indexes, and reports each one's last
token once the same link has an acknowledgement. A new link has a token from after the pause, and an old one rules out a pause of over 2 s. No relay's clock is trusted.
That deletes the third, fifth and seventh fixes, apart from the shared anchors.

| Case | Rule |
|---|---|
| A leaf stops too | Half of the witnesses must answer. With all of them, one paused device would delay every answer. |
| No voter has a leaf | Every relay answers. |
| One running device against a stopped one | Any device that is 2 s ahead causes a gap, which only stops. Adding time still needs a majority. |
| A short pause | A poll is dated by the acknowledgement before it, and not by the 2 s that it may have waited. Half of the witnesses with a lead cause a gap. Within 3 s of a deadline, the proof needs a new poll. |

Simulated, with 3 gateways and the default robots:

| | Before | After |
|---|---|---|
| A clear read, median and p99 of 200 | 28.7 and 31.6 ms | 30.2 and 32.4 ms |
| The same with a deadline 2.9 s away | 28.7 and 31.6 ms | 41.2 and 43.2 ms |
| Shortest pause that is revealed | About 5 s | 0.3 s in 8 of 8 runs; 0.2 s in none |

300 random simulations from seed 9100000 had no violation, and one gap, in a run with a stopped clock.

**What failed first**

- Only primary links answered. A read then took 0.94 s after the failure of a gateway. A challenge that is 50 ms old is now repeated for standby links too.
  Their ping also makes a Go device poll its primary, so a challenge that needs a poll is repeated after 10 ms. With 50 ms, that read took 82 ms. The C leaf was not measured.
- That repetition followed the first clear result. With a `ttl` of 2 s and 43 nodes, the simulated median of a door's wait rose from 46 to 53 ms. It now has a timer of its own, and the median is 46 ms again;
  p99 is 71 ms against 57 ms, and there are 13.4 datagrams for each delivery against 10.6, at 10 closures a second.
- Followers got only the coarse anchors, so a new leader missed a short pause (`TestNewLeaderNoticesAShortPauseOfAllVoters`).
- The gap for a single device dropped the witnesses, so a second pause went unnoticed. Every gap that devices cause now keeps them.
- The anchor was the best poll of 2 s, so one that had waited on a throttled robot caused a false gap. It is now the [median of five](../reviews/demotion-and-clocks.md).

**Cost.** Seven pings for each clear read instead of three, and up to seven reports. A sampled device whose clock jumps forward by over 2 s ends all positions and immobilizations of its site, once.

**Changed check.** `TestVoterProofNeedsALinkThatPrecedesAnOldProbe` was deleted with its mechanism. `TestLeaderWithoutLeafCountsNoEndedImmobilizationAfterAFollowerResumedEarlier` has its fault.

## Silent devices delayed each request again

When over half of the witnesses fell silent, each request had its own 1.8 s. A withheld stream sends nothing, so its client opened another after 0.75 s, and waited until the devices
stopped counting, 2.9 s after their last sample. The timeout now belongs to the device: it counts from the first repeated challenge that the device has not answered, plus 50 ms.
A pause that explains the silence began before that, so the device has had its full time to dial. Seeds 9501754 and 9502548 pass, and so does `TestLaterReadDoesNotRestartTheWaitForSilentDevices`.

- **Failed first:** counting from any challenge. A healthy device can leave one that needs a poll unanswered for 0.5 s, which would have shortened its time to dial. A repeated challenge therefore also reports acknowledgements.
- **One wait of 1.9 s remains.** Three dead scanners and one robot that answers look exactly like three scanners that dial after a pause of the voters and that robot.
- **A new leader waits again** (seed 9503965, 2.04 s). Its predecessor's last word on a device can be a second old.
  This is clock-challenge among the known issues. In its expected failure, `TestNewLeaderDoesNotRestartTheWaitForSilentDevices`, the answer takes 3.6 s with a change of leader and 1.9 s without.

## Status

Fixed for the four decidable expected failures. Proved for a device's own clock, and for a site in which no clock runs. What remains has thresholds. The first is in the failure model, and the second is open:

- A pause of under 0.3 s looks like a poll that has waited on its device. Such pauses add up.
- If half of the devices stop too, a pause of under 5 s is missed, and the first answers after a longer one precede the report of a running device.
  Those answers look like the ones of a healthy site in which the other devices are paused, which P5 requires within 2 s. Waiting for every witness would decide that case, at 1.8 s for each answer while one is silent; it was not built.
  [Two further rules](k13-j69-clock-remainders.md#two-further-rules) have narrowed that case.
