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

## Model review

A model review that did not write the argument read the code, and ran nothing. The fixes are untested.

**The argument holds for a device's own clock.** It does not hold for the other two parts.

- **Before the next report:** the leader need not know of the pause if it always waits. Answer clear by a deadline only after a running clock outside the voters has been read since the request arrived
  (`ledger/clearance.go`, `clock.go`). Cost: a round trip to a relay or device for each answer, and no clear while none is reachable.
- **No relay whose clock ran:** every promise already assumes that devices' clocks run. `uplink.PollHistory` has their tokens, so a relay can report a lead of two devices over its own clock with its sightings.
  Cost: faulty devices can lapse positions early. Tokens that are not microseconds prove nothing.
- **A cheap part of both:** count a forward step of the wall clock against the monotonic one as lost time. It helps where the host or NTP sets the clock after a pause. Cost: such a step lapses positions once.
