# The remainders of the rules for stopped clocks (K13, J69; J3, J18, J19)

All were found by model reviews. [The entry on K13](k13-stopped-quorum-clocks.md) has the mechanism.

## K13, narrowed

A clear answer waits for half of the sampled devices, so it can precede the evidence when all voters have paused together with most of them. The failure model excludes that fault.

**Attempt:** wait for every witness, a change of one line in `ComputeProofDeadline`. The expected failure then passed, and so did the other tests of stopped clocks and 24 random simulations.
But a paused device looks like one that dials after such a pause. With 60 robots, positions with a `ttl` and 2 of 20 scanners paused, the simulated clearance p99 rose from 65 ms to 1,892 ms.
That is the main job under its ordinary faults, so the change was not kept. It also does nothing for a pause of under 5 s.

An immobilized robot now [has no lease](../decisions/ended-permits.md) until the end of the statement is committed, so the immobilization that outlasts such a pause covers no robot with a permit. A position still can.

### Two further rules

**One device with a long lead is enough.** A poll waits on a Go device for at most 580 ms, when the next one replaces it. So a lead of 0.7 s has no such explanation, and declares a gap whatever the other witnesses show.
A device that ran through a pause has given up its link and answers no challenge, but its last polls wait in the relay's socket. The relay now adds them to its answer, and the proof waits for their check.
A silent device shows no lead, so it delays nothing.

**One answer must be a robot's.** The witnesses had the lowest indexes, so all could be scanners on the voters' paused host. The failure model already requires that a robot's clock runs.
Relays now also sample 4 robots, the leader also challenges 3, and half of the robots with a short lead declare a gap. A standby's answer no longer counts if its token has a long lead.

Simulated, with 4 to 6 offsets each. The table has the last clear answer after the pause:

| Also stopped | Packets of the pause | Pause | Result |
|---|---|---|---|
| All 18 scanners, beside 2 running robots | Kept or lost | 0.5 to 20 s | None |
| 5 of 7 robots | Kept | 1.5 to 20 s | None |
| 5 of 7 robots | Kept | 0.5 and 1 s | Until the deadline ends on the stopped clock |
| 5 of 7 robots | Lost | 2.5 to 20 s | After 0.4 to 0.7 s |

Simulated clearance p50 / p99 in ms, with `zones-lookahead.yaml`:

| Rule | Full size for 8 s without patches, one seed | 20 scanners, 60 robots and 10 closes a second, 3 seeds |
|---|---|---|
| Before | 31.2 / 64.4 | 44.3 to 44.5 / 54 to 65 |
| The long lead alone | Not measured | The same as before |
| And a robot's acknowledgement, not kept | 41.4 / 63.2 | 44.3 to 44.7 / 54 to 65 |
| **And a robot's poll** | 48.1 / 72.9 | 47.4 to 48.4 / 82 to 84 |

The acknowledgement is cheaper, but a link survives 2 s, so the first answer after a pause of 0.5 to 1.5 s that lost its packets was still clear. With 2 of the 20 scanners and 3 of the 60 robots paused in turn,
the poll raised p50 by 3 to 4 ms, and left p99 at the 3,065 ms that paused robots cause.

**Further costs.** If all 3 robots fall silent, clear answers wait 1.9 s once. A device whose clock jumps by 0.7 s ends all positions, where that took over 2 s.

**What remains** needs a robot whose clock stops, or a site without a connected robot. In the first case no rule of the ledger is right, since that robot moves on a lease that has ended.
The first answers after a pause that lost its packets also follow exactly the packets of a healthy site whose other witnesses have just paused. Only the wait of the attempt above separates the two,
and only while one witness runs. `TestFirstAnswerAfterAPauseOfAllVotersAndMostRobotsThatLosesPackets` is the expected failure.

**Tests.** `TestFirstAnswerAfterAPauseOfAllVotersAndMostLeavesCountsNoEndedImmobilization`, `TestRobotsRevealAPauseOfAllVotersAndAllOtherDevices`. `TestThrottledRobotsEndNoImmobilization` also runs with 8 robots.

## J69, open

If three of a device's last five polls wait on it, its next one seems to lead, and the ledger ends all positions and immobilizations. That only stops.

**Attempt:** measure the lead against the second earliest of the five dates, and not the median. The case then passed, and so did the tests of stopped clocks. It was not kept, because it only moves the threshold:
four waiting polls still cause the gap, and two dates that are too early, in place of three, then hide a real pause. A poll that has waited for 0.3 s and a pause of 0.3 s give the same samples.
`TestThreePollsThatWaitOnTheirDeviceShowNoLead` is the expected failure.

## No change

| ID | Reason |
|---|---|
| J3 | The Go watch already ends the previous event: `TestClearanceLapsesOnceAnEventShowsThatThisClockStoodStill` |
| J18 | It needs a voter's clock that is wrong by more than the documented 0.98% |
| J19 | It needs the clocks of all voters, or a robot's own, to stop. The entry on K13 has the proof for the second. |
