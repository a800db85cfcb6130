# K13: stopped clocks extend positions, immobilizations and freshness

- **Found by:** a model review of the rules for [stopped clocks](stopped-clocks.md).
- **Symptom:** all voters are paused as virtual machines. An immobilization or a position then lasts longer by that pause.
- **Cause:** voters compare their clocks only with each other.
- **Fix, partial:** a relay dates its sightings by counting on from the last ledger time that it got. A date ahead of the leader's upper clock proves a loss, which the leader adds.
- **Still open:**
  - The answers between the resumption and that relay's next report. A leader whose clock stood still cannot know that it should wait.
  - A site without a relay whose clock ran. The Poll tokens of devices could reveal the loss there; that was not tried.
  - A device's own clock. It sees the same instructions with and without the pause until a packet arrives, so only its hardware can help.
- **Tests:** `TestRelayRevealsThatTheClocksOfAllVotersHaveStopped`; `TestImmobilizationEndsWhileTheClocksOfAllRelaysStop` is an expected failure.
