# Model review of suspensions, lookahead and parking

The subject is [permits.md](../decisions/permits.md). The model, the planted defects and the random simulations were not repeated.

## Finds

Each test failed before its fix.

| Find | Fix | Test |
|---|---|---|
| **False clearance.** The ledger kept an earlier start's `max_staleness`, but not its `braking_time`. With 2 s + 20 s shortened to 2 s + 1 s and a restart of the node, a zone was clear after 3.1 s, and with a lookahead of 3.06 s at once, while the former permit allowed motion for 22 s. A withdrawn guarantee did the same. The omission predates the lookahead. | `EarlierBrakingTime`, also in the export | `TestShorterBrakingTimeDoesNotApplyToAnEarlierPermit` |
| `members transfer --zone` ended an operator's parking, so the robot would have got a lease in the new site without an `unpark` | The transfer is refused with 409 | `TestTransferDoesNotEndAParking` |
| The help of `members enroll` and `transfer`, and the CLI reference, said that a robot without a zone blocks every zone. It now blocks none. | Text | |
| The manual omitted that a recovery can lose a `park` or an `unpark`, that a new enrollment has no parking, and that a spare with a lapsed position still blocks the clearance of messages | Text | |

## Examined without a find

The simulations are in `lab/systemtest/permits_test.go`, with fewer combinations than ran here. Each of its tests fails with a defect that was planted by hand.

- **A return through a lagging relay,** 48 simulations: a follower, a relay that is no gateway, or another site's gateway is paused, isolated, killed or wiped, before or after the suspension,
  for robots with and without `zone_state`. The robot never moved without the closure, and always got its lease back.
- **An unparking before the closure is published,** 48 simulations, half of them in the first 3 s after a cold start. Without the relay's floor, the robot moves without the closure.
- **Running robots are not suspended** when one, two or all voters are paused, isolated or killed for 1 to 8 s (27 simulations), or when their relay reaches the leader only indirectly. A robot with the relay role is suspended and reinstated like any other.
- **A robot whose only relay is throttled to between 64 Kbit/s and 1 Mbit/s during a patch** can be suspended. It stands still for about as long without suspensions: in 27 pairs of runs of 30 s, the difference was between -1.2 s and +5.6 s, and above 0.4 s once.
- **A parked robot** gets messages but no lease after a power cut, a wipe, and the restore of a backup. **A `zones_only` robot** has the closure and moves within 1.2 s, in front of 300 `safety` messages of either site.
- **Real processes,** once: nodes of the three releases, the present node and the C leaf were paused for 7.5 s, the second time also across a restart of every gateway. The zone was clear in under 10 ms, and each had a lease
  0.5 to 1.1 s after its return. Those that report a zone state had the closure by then. Parking stopped all five. Invalid `lookahead` values, reasons and names got clear errors.
- **One lapsed position** among 30 robots, running or off, and a spare that never started, left 15 of 15 zones clear.
- **Nine restarts of gateways** beside a robot that is off took back no clearance. In three of them, no watch had a valid event for 0.15, 0.17 and 0.31 s, on a shared machine. The target is 0.2 s.
- **By reading:** concurrent reports with different lookaheads, delayed `park` and `unpark` calls, copied keys, a snapshot's marks, and the withdrawal of `zones_only`.

## Accepted limits

- A second revocation within 3 s of a close, after a return, makes a robot that has not confirmed yet block again until the close's own wait ends. A permit keeps only its last revocation.
- A `park` that is delayed beyond a start or a move still applies, unlike an immobilization. It ends the robot's leases, and an `unpark` in between refuses it.
- After a shorter `braking_time`, each later restart's wait for the former start keeps the longer one, as it does for `max_staleness`. The wait from the close bounds it.

## Changed checks of the split

These are listed in [ledger-packages.md](../decisions/ledger-packages.md).

| Check | Verdict |
|---|---|
| The schema test omits the package and the first letter's case | Weaker: `members.parking` and `protocol.Parking` shared their lines, so one could hide a change of the other. The test now refuses a shared name. |
| The classification for the export ignores case | Weaker: a new field that differs from another only in case counted as classified. The test now refuses that. |
| Its part on messages is in `fsm/messages` | The same types and fields |
| A planted defect in `fsm` runs its test in all of the ledger's packages | As strict: the named test must still fail |
| An empty report counts as a crash | As strict: a crash satisfies neither the run without a defect nor an expected rule |
| Three tests set further fields | As strict: their assertions are unchanged |
