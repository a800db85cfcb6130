# K13: stopped clocks extend positions, immobilizations and freshness

- **Found by:** a model review of the rules for [stopped clocks](stopped-clocks.md).
- **Symptom:** all voters are paused as virtual machines. An immobilization or a position then lasts longer by that pause.
- **Cause:** voters compare their clocks only with each other.
- **Fix, partial:** a relay dates its sightings by counting on from the last ledger time that it got. A date ahead of the leader's upper clock proves a loss, which the leader adds.
- **Second fix:** each report of a relay has the Poll tokens of its 8 devices with the lowest indexes. The leader counts ledger time on them, and adds the time that most of them, and at least two, have reached.
  Tokens count only after they have followed ledger time as microseconds.
- **Failed attempt:** counting on the relay, which needs no new field. After the pause, both devices that were traced had moved to another gateway.
- **Failed attempt, for the first answers:** a clear answer that rested on a position's `ttl` or an immobilization waited until most sampled devices had a sample dated after the request.
  The expected failure then passed with seeds 1 to 8. But every such answer took 1.25 to 2.0 s, with or without a pause, and 9 of 100 random simulations (seeds from 7100000) missed P5, against none.
  `TestRandomRunsPass` failed. So did `TestImmobilizationEndsOnTimeWhileTheLeadersClockStopsTooBrieflyForAnElection`, because the immobilization ended during the wait, which also rules out waiting only for immobilizations. It was undone.
  **Not tried:** a ping of a device's link for each answer, which would take one radio round trip instead of two reports.
- **Cost:** up to about 150 bytes for each report. The count omits about 4 s, for a poll's delay, and 2% of the pause. A majority of sampled devices whose clocks jump can lapse positions early.
- **Still open:**
  - The answers between the resumption and the next such report, a change of leader in that time, and a site with fewer than two devices.
  - A device's own clock. It sees the same instructions with and without the pause until a packet arrives, so only its hardware can help.
- **Tests:** `TestRelayRevealsThatTheClocksOfAllVotersHaveStopped`, `TestImmobilizationEndsWhileTheClocksOfAllRelaysStop`, `TestOnlyAMajorityOfDeviceClocksRevealsLostTime`;
  `TestFirstAnswerAfterStoppedClocksCountsNoEndedImmobilization` is an expected failure.
