# Model review of offer batches, starved devices and the failover changes

The reviewer wrote none of [offer batches](../decisions/offer-batches.md), [the starved state](../bugs/full-machine.md), [the flight limit](../decisions/flight-limit.md)
and [the changes for radio outages](../decisions/radio-outages.md). All times are simulated. No wrong receipt, loss or exceeded limit was found.

## A closure waited for another sender's transfer (fixed)

The bulk class gets no packet while a higher one has data. A closure promoted its sender's backlog, but not the batch that the link already held.
If another sender's transfer began before that batch had left, the closure waited for all of that transfer. A robot with 10 Mbit/s, a backlog of 600 messages and a transfer of 4 MiB, at 8 instants:

| Priority of the transfer | Without batches | With batches | With the fix |
|---|---|---|---|
| `safety` | 0.6 to 0.9 s | 3.8 to 4.2 s at 6 instants | 0.2 to 0.5 s |
| `normal` | 0.5 to 0.8 s | 4.8 to 5.0 s | 0.2 to 0.6 s |

The queued block of a `bulk` payload had the same defect, which needs no batch. The link now moves its bulk chunks, also those in flight, to the promoted class when the first closure waits for some of them.
A promotion at each closure was not built: it would move a block of each patch past its pacing. Stream data cannot change its class. In 20 runs with inline payloads or without batches, it delayed no closure beyond 0.5 s.

## A starved device finds a third relay late (starved-1, open)

The robot is paused for 60 to 75% of the time, in a site of 5 or 8 gateways. The time is that of a closure.

| Fault | Not starved | Starved |
|---|---|---|
| Its primary is killed or paused | 0.4 s | 1.2 to 1.5 s |
| Its standby is killed too | 0.7 to 1.1 s | 4.1 to 5.7 s |
| Both still answer, and are cut off from the ledger with three more gateways | 1.5 s | 6 s to over 30 s |

P5 does not cover a paused device, and a stale robot stands still. **What failed:** one probe in 2 s shortened the last row to 1.8 to 8 s. But even with one in 3 s, a starved robot opened 5 to 7 links
in a ledger outage of 10 s, against 4 to 6 without probes and 8 to 11 when it is not starved. A device cannot tell a full machine from a partition, and the cost on a full machine was not measured, so the change was dropped.

## What held

- **P1 and P4 in a batched catch-up,** with 9 seeds for each of 8 faults: a killed or paused relay, a radio outage, a killed robot, a power loss, a full disk, a failing sync and a stalled disk.
  The 900 messages of two senders include large, undecodable and refused ones, and some that expire meanwhile. A withdrawn artifact version is skipped, also when its successor is withdrawn during the catch-up.
- **Released peers.** `TestReleasedRobotsRegainTheirLease` passes for `77f2f04`, `0865a17` and `a102d81a`, and so do the C leaf's tests. That test does not measure P3.
- **Extensions.** All 512 sets of a leaf give both sides the common set. The fleets ran only with all of them, or all but batches.
- **Leases, by reading.** The second answer to a poll has that poll's token and an age that is not negative, so no lease begins after the poll was sent.
- **The flight limit, by reading.** Parity is admitted as data, and restored data updates the account of holes.
  One term is an estimate: nothing enforces the 1 KiB for packets without data. Answers to a poll every 40 ms can reach about 2 KB in a packet lifetime.
  An excess also needs a limit that safety data has filled, delays of a whole lifetime and a full handshake reserve. It was not reproduced.

## The authors' tests

Each of 20 changes was removed in turn, and 16 removals failed a test. New tests cover two more: the 2 s before a further dial, and the report of a timely closure to the window.
A starved device's polls, and the exclusion of zone states from batches, passed the related tests when removed.

| Changed check | Verdict |
|---|---|
| `TestTimeoutExtensionFollowsRecentLateness`, `TestOnlyAStandingQueueIsOverdue` | As strict. Each fails without either of its two conditions. |
| `TestBacklogOfSlowTargetsRefusesNoPublishToOthers` | Stricter, and fails without prompt senders |
| `TestBackoffHasAMinimumWhileBroadcastsSaturateTheSite` | Exact for the new rule, and fails without it |
| `TestStartWaitsForTheLargeGrantOfATransfer` | Fails without the record of the grant |
| The tests of a failover at 3% loss and of a mild throttle | Stricter: no longer expected failures |

## Changed checks

`TestStarvedDeviceDoesNotSearchForAnotherRelay` compared one robot with one other, and failed with 1 of 12 seeds. It now compares six with six, by the same ratio. It passes with those 12, and fails if starved devices probe.
