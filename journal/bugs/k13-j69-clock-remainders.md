# The remainders of the rules for stopped clocks (K13, J69; J3, J18, J19)

All were found by model reviews. [The entry on K13](k13-stopped-quorum-clocks.md) has the mechanism.

## K13, open

A clear answer waits for half of the sampled devices, so it can precede the evidence when all voters have paused together with most of them. The failure model excludes that fault.

**Attempt:** wait for every witness, a change of one line in `ComputeProofDeadline`. The expected failure then passed, and so did the other tests of stopped clocks and 24 random simulations.
But a paused device looks like one that dials after such a pause. With 60 robots, positions with a `ttl` and 2 of 20 scanners paused, the simulated clearance p99 rose from 65 ms to 1,892 ms.
That is the main job under its ordinary faults, so the change was not kept. It also does nothing for a pause of under 5 s.

An immobilized robot now [has no lease](../decisions/ended-permits.md) until the end of the statement is committed, so the immobilization that outlasts such a pause covers no robot with a permit. A position still can.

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
