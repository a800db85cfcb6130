# Patches were late or expired on a full radio (limits-07, full-radio, throttled-patch, relays3-4, power-save)

Model testers found limits-07 and relays3-4 on real processes. Model reviews found the others in the simulator.

| ID | How it showed | Cause | Test |
|---|---|---|---|
| limits-07 | None of six accepted patches completed, although the radio had room for one | Robots whose links had a higher base took the radio for later patches | `TestOneOfTheAcceptedPatchesCompletesOnAFullRadio`, `TestPatchesOnAFullRadioEndOldestFirst` |
| full-radio | A patch was up to 10 s late without a fault | The same | `TestPatchesBesideDoorsOnAFullRadioAddAtMostTwoSeconds` |
| throttled-patch | A patch expired at a robot whose throttle had long ended | The robot got only an equal share, with two or three patches to fetch | `TestPatchReachesARobotBetweenTheEndOfItsThrottleAndTheExpiry` |
| relays3-4 | A patch stalled for 1 to 2 minutes after its route became longer | Route probes were ignored beside closures, because they could take the radio's queue for the route | `TestBulkDataKeepsItsRateOnALongerRouteBesideClosures` |
| power-save | 1 MiB of `normal` data took 88 s | The limit of a slow path took the wait for a beacon for a queue | `TestNormalDataKeepsItsRateUnderPowerSaveBesideClosures` |

## Fix

A relay's patches share [one budget](../decisions/patch-budget.md), which has the order, the measurements and the cost. It ignores the results of route probes, so those may apply beside closures.
`normal` data that has the delay of a beacon with a single datagram in flight uses the hold probes of the delay window. 1 MiB then takes 7.9 s.

## What remains

- Admission still accepts patches that cannot complete. They now expire in place of the earlier ones, and not with them.
- A beacon interval between 40 and about 85 ms still limits `normal` data to one datagram. The usual interval is 102 ms.
- A path of under about 150 Kbit/s gets hold probes, each of which puts one more datagram in front of a closure.
