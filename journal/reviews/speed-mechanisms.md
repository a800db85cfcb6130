# Model review of five changes for speed

It covers the leader's early apply, the pings that replace heartbeats, the [admission window](../decisions/admission-window.md), the larger token bucket with the shorter zero fill,
and the [dedicated voters](../decisions/closure-stages.md). All figures are simulated.

## What failed

| Find | Evidence | Result |
|---|---|---|
| Two commits reverted the early apply, its tests and its journal entry by accident | Their diffs. No test failed, since the tests went too. | Restored |
| Publishes with `after` starved beside others at twice the capacity | 20 of 20 refused, also with an accepted predecessor | The two queues alternate. `TestFloodWithoutPredecessorsDoesNotStarveAPipelinedSender` |
| An overload never ended while bursts came every 2.8 s, at a fifth of the capacity | 46 of 130 refused in each of 8 bursts | `overloadMemory` is 1.5 s instead of 3 s. `TestPeriodicBurstsDoNotProlongAnOverload` |
| Messages to slow targets fill the window for all senders | 47 of 1,500 publishes to fast robots refused, and none if the slow ones keep up | Open: admission-1 |

**Alternation.** A successor takes its turn only once its predecessor is proposed. A held publish takes no room, so a whole chain could otherwise pass the window behind one predecessor.

**The overload.** The window forgot its confirmations after 1.5 s and the overload after 3 s. A burst between the two found a limit of 0, and its wait renewed the overload.
The shorter memory has a cost that was not measured: a flood whose clients all back off for over 1.5 s gets the initial window again.

**admission-1** needs a window for each sender or destination. The minimum rate, which covers the usual traffic, is not affected.

## What held

| Mechanism | What was tried |
|---|---|
| Early apply | 250 seeds each of `TestRandomFaults` and `TestRandomFaultsWithDemotions`: 1 to 5 voters, remote ones, snapshots, power cuts and failing syncs. By reading: each acknowledgement and vote still waits for the storage version, also after a deposition, and the commit position follows its entries in one log. The audit log was not tested. |
| No handover while most disks stall | A leader with syncs of 1 to 800 ms, with and without a link of 1 Mbit/s, 3 and 5 voters, 4 seeds: the same times with and without the rule. It is replaced within 650 ms if its link is throttled or its syncs take 300 ms. |
| Pings | By reading: clearance and zone streams ask for no longer interval, and a request without the header is treated as before. `TestStreamOfAPausedGatewayContinuesAtAnother` and the tests of the health monitor cover streams with 4 s. A temporary probe in the API's tests showed that the Go client's header matches on loopback; no test asserts it. The stream that opens a connection has no header, and keeps 250 ms. |
| Larger bucket | `TestLimitsHoldUnderFaults` with 640 seeds: no robot was offered more than 70% of its buffer above its rate. On paper the margin is thin: 11/8 of 42.5 KiB and a successor's 4 KiB leave 1,600 bytes, less than the reserve for handshakes. |
| Zero fill | By reading only. Large writes never had a fill, and `TestTornTailIsDiscardedAtEveryOffset` covers tails with and without zeros. |
| Dedicated voters | The serving gateways were killed or paused, as far as the quorum allows. A closure took 0.86 s with 6 gateways, 1.17 s with 8, 1.39 s with 12 and 1.75 s with 16, so about 20 would exceed 2 s. All robots returned to their gateways afterwards. |

## Changed checks

The replacements in the admission tests are as strict as what they replace. A fault of the leader in a large site no longer moves devices;
`TestDedicatedVotersServeRobotsWhileEveryOtherGatewayIsDown` now covers that move.
