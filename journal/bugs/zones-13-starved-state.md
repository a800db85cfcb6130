# ZONES-13: changes of other zones keep a robot from being current

- **Found by:** a model tester of zones, positions and clearance.
- **Symptom:** with a state of 100 KB and 35 closes a second, a healthy robot had skipped its latest state in over 94% of reads, and afterwards lacked 12 to 16 payloads.
- **Cause:** `expireSuperseded` keeps 32 KiB, so each state expires during its transfer. The device then pruned payloads that only the skipped states listed.
- **Fix:** a device does not prune while its last state is a gap. The ledger paces the states by the robots' registered rates, since 17 states of 100 KB a second exceed 10 Mbit/s and no longer retention could help. The robot then skipped none in 2 runs of about 750 reads.
- **Cost:** with a large state, a slow robot gets a change of its own zone only with the broadcast, and every robot gets the broadcast up to 500 ms later.
- **Still open:** a robot whose link needs more than about 500 ms for one state, or whose real rate is far below the registered one, skips states while zones change all the time. It then stops.
- **Tests:** `TestPayloadThatOnlyASkippedStateListsIsKept`, `TestRobotStaysCurrentWhileALargeStateChangesFasterThanItsLink`.

## Attempts on the slow link, none kept

The workload is that of the expected failure, `TestRobotStaysCurrentAlthoughItsLinkNeedsLongerThanTheBroadcastInterval`: 60 payloads in the state, and 20 changes a second.
Each cell counts the reads, of 400 in one simulation, at which the robot had to stop. At 10 Mbit/s it is 0 in every row.

| Variant | 64 Kbit/s | 80 | 96 | 128 |
|---|---|---|---|---|
| The present code: at most 500 ms between two states | 362 | 351 | 336 | 210 |
| 1 MiB of superseded states is retained, not 32 KiB | 362 | 351 | 336 | 210 |
| At most 1 s between two states | 316 | 99 | 25 | 28 |
| At most 2 s | 290 | 164 | 20 | 28 |
| At most 1 s, and the states may take 5/6 of the link, not half | 316 | 275 | 219 | 180 |

A longer retention removes the gaps, but the robot is then stale instead. A longer interval helps from 80 Kbit/s, but still stops that robot. It also adds 500 ms to the staleness
of every other robot, because one time of publication holds for the whole site.

No interval can fix 64 Kbit/s. A state of about 6.7 KB takes 0.95 s at the 7/8 of the rate that a leaf grants. A change that just misses one state waits for its transfer and for that of the next,
which is 1.9 s of the 2 s, before packet headers and the poll that tells the robot that it is current.

## Model review

**Not proved, except as an estimate at 64 Kbit/s.** At 128 Kbit/s two transfers take about 0.95 s of the 2 s, so the link does not exclude a fix, and the table shows only that one interval for the whole site fails.
The ledger already omits slow readers from the urgent publications. A time of publication for each of the two groups would let the slow ones wait longer at no cost to the others. A smaller format could also go to upgraded robots alone.
The reviewing model did not write the argument, and ran nothing for it.

**Status:** open. At 64 Kbit/s only a smaller state would do, such as the changes alone, and robots in the field can read no other format. Left to try for faster links: a separate interval for slow readers.
