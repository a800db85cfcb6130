# A full machine turns into seconds of delay

The bug is reduced, and still open. All figures are single runs on a shared machine, with data on tmpfs and a temporary probe. They show directions and no gain.

The starved state below has since been [replaced](../decisions/overload-backoff.md). That entry has the newer measurements of stalls and starts. [Admission](admission-stops-limiting.md) has changed too, which fixed K18.

## Reproduction

`scenarios/targets/half-cores.yaml` has one site of 633 processes, 20 closures a second, and 150 broadcasts a second for 8 s. From second 5 to 20, `sched_setaffinity` confined the nodes to 3 or 4 cores, while the load driver kept its own.
The closures alone take 1.7 cores. The whole load needs about 8, by extrapolation.

On 3 cores the site collapsed within 2 s. Closures then took up to 13 s, which is the time until the cores returned. It stayed down after the broadcasts had ended, with a load that it had carried before.

## Where the time went

| For each second, on 3 cores | Before the overload | In the collapse |
|---|---|---|
| Datagrams of the devices | 4,200 | 7,000 to 9,800 |
| Changes of a primary relay | 0 to 2 | 190 to 360 |
| New links at the gateways; refused handshakes | 0; 0 | 110 to 440; up to 1,900 |
| Datagrams of the gateways | 5,700 | Falling from 21,000 to 4,000 |

The cores were computing throughout, about half for the gateways and half for the devices. In a profile of `site.yaml` on 2 cores, a gateway spent 10% on handshakes, and 37% on HTTP, where clients repeat publishes and watches.

1. A process that waits a second for a core wakes up once in that second, and one wake-up added at most 100 ms to its timeouts. So the nodes extended them by 100 to 400 ms, and not by the 600 that they may.
2. Each device then took its relay for failed. It polled two relays ten times a second, dialled up to six, and probed all others. In that profiled run, 5,500 of about 11,000 closed links were such dials, and the rest lapsed leases.
3. A gateway that lost its core while it read its socket took that for a standing queue, and discarded the acknowledgements in it. The devices repeated their data, and leases lapsed.

## Changes

- A node is *starved* for 3 s after 200 ms of summed lateness, or after a second pause of 100 ms within 3 s. Its timeouts then have the full extension. A starved device does not search or probe, and dials a further relay after 2 s instead of 150 ms.
- A gateway discards its queue only once it has read 2,048 datagrams without reaching the end.
- While closures are timely, the admission window stays within twice the backlog, and at least 20 broadcasts. It then grows by 20% in 100 ms. It used to start with 80.

| Closure p50 / longest, s | 3 cores | 4 cores |
|---|---|---|
| Before | 2.1 / 13.4 | 0.13 / 4.1 |
| The slow start, and no probes by a late device | 2.6 / 13.6 | |
| The same, with the devices at `nice` 10 | 4.2 / 15.6 | |
| The slow start, and the starved state | 1.7 / 9.0 | |
| **Also the discard's minimum** | 1.3 / 8.3 | 0.20 / 2.3 |
| Also bursts that are spread over three quarters of the backoff (dropped) | | 0.61 / 5.3 and 0.18 / 2.0 |

No run lost an accepted message. With the changes, the longest closure of the first 2 s after the cores returned took 1.2 to 1.3 s. The slow start showed no effect by itself.
The cost: a device that is starved when its relay fails changes it about a second later. If it loses both relays, it needs [4 to over 30 s](../reviews/batches-and-failover.md).

## What stands in the way

**The target of 500 ms on half of the cores is missed.**

- On 4 cores the gateways still sent 25,000 to 35,000 datagrams a second, which is 40 to 55 broadcasts, while closures took over a second. So the signal of a late closure did not limit the window.
  It reads the third quartile of the responding targets, and probably misses a delay of one gateway in five, or of a few devices. That was not traced. A higher percentile would let one throttled robot limit the site.
- On 3 cores, the minimum rate of 19 broadcasts a second is by estimate all that the closures leave. Only a gateway's report suspends it, and that does not count the time without a core.
- A lease lasts 2 s in wire format v1. Once a process waits that long, it needs new handshakes, whatever its timeouts are.
- `sites start` on a starved machine was not reproduced. Its devices now dial and probe less, which is untested for that case.

## A second stable state

In `kestrel.yaml` on 80 machines, one site of 700 nodes was alone on 8 cores that lost 44% to steal. It normally takes a quarter of them, and stayed at 95% for 180 s. Publishes waited up to 148 s.
**It had no cold start.** Its Raft terms were consecutive, and each leader has its own epoch. A voter logs the advice about a cold start after any 3 s without a leader.

The reproduction is that site with 7 broadcasts and 1.5 closures a second for 36 s, which needs 1.2 to 2.3 cores, depending on the machine's other work. From second 4 to 14 its nodes had one core.
They then had four, on each of which a process of higher priority ran 42% of the time, in bursts of 250 ms on average. That gave the same log lines, and no recovery in one of two runs.

1. A process that waits 1.25 to 2 s loses its links, so 1,400 handshakes are needed.
2. A dial replaced its request after about 700 ms. That invalidated the reply, which the gateway still computed. Devices began 400 to 1,000 attempts a second, and about half of the opened links were closed as not needed.
3. A device that waited more than 3 s for each turn was never starved, because two wake-ups had to be within 3 s. So it dialled six relays.
4. Gateways sent 3,000 to 5,000 probes a second to devices that only waited for a core.
5. With that load the gateways lost leases and the leader again. By the code, each return of the ledger also resets every device's rotation timeout to 1 s.

In a profile of one recovery, receivers took 41% of the cores, and the two ends of handshakes about 5% without the requests. The rest was flat. Registrations and replays of claims were not counted separately.

| Rule | Applies to |
|---|---|
| After a burst of two, one handshake attempt in 2.4 s, which outlasts the reply's timeout | A starved leaf |
| Probes after the first are 400 ms apart on a link with a leaf | A starved node |
| No alert to leaves | A starved gateway |
| The rotation timeout is at least 5 s | A starved device |
| A pause of any length that follows another within 1 s of running time starts the starved state | Every node |
| The 150 ms before a further dial get the timeout extension | A node that runs late |

Each pair ran at the same time on a shared machine. The counts begin with the overload, and the closure p99 includes its 10 s.

| Pair | Variant | Attempts of devices | Computed replies | Lost quorums | Closure p99, s |
|---|---|---|---|---|---|
| 1 | Before | 19,300 | 10,400 | 4 | 2,773 deliveries stayed pending |
| 1 | All rules | 7,400 | 4,500 | 2 | 20 |
| 2 | Before | 14,700 | 9,200 | 3 | 23 |
| 2 | All rules | 5,200 | 4,500 | 0 | 17 |
| 3 | The first four | 3,400 | 3,200 | 0 | 15 |
| 3 | All rules | 1,400 | 1,300 | 0 | 11 |

With two undisturbed cores after the overload, the handshakes ended after 14 s before, and after 8 s with the first four rules. No rule was measured by itself.

**The target of 5 s is missed.** Under the bursts, handshakes stayed above 100 a second for 4 to 18 s after the overload. What remains:

- Leases still lapse in each long stall, and the backlog of the overload needs the same cores.
- The lab gives gateways priority, so on one core they were often not starved while their devices were, and still sent 3,000 probes a second. A gateway would need a signal that most of its leaves are late.
- A starved device still dials a better-ranked relay while it has two, which was about a third of its handshakes.
- Released robots and C leaves keep their rates.
- A start is still a storm. On three cores with those bursts, the site was ready after 39 s before and 31 s now, in one pair. Devices made 18,700 and 11,200 attempts, and both runs ended with unconfirmed closures.

The cost: [starved-1](../reviews/batches-and-failover.md) takes longer, since a lone starved device dials and rotates more slowly. Its simulated test went from 10.6 to 23.3 s.

## A simulated processor

`shareProcessor` in `lab/systemtest` charges the gateways a fixed time for each datagram, and pauses all of them while they have used more time than has passed. So more work causes more delay, in virtual time.

`TestClosuresTakeAtMostTwoSecondsOnGatewaysWithoutSpareCPUTime` is the expected failure. With 30 robots and seeds 1 to 8, the longest closure takes 0.26 to 0.38 s alone, and 2.4 to 5.3 s beside 150 broadcasts a second.
At 800 µs for a datagram instead of 600, the closures alone missed 2 s with one seed.

The model overstates the bug: the simulator sets no quota for leaves, so a gateway neither postpones `normal` data nor reports its saturation. A fix in that part needs the quota in the simulator first.
Handshakes cost no more than other datagrams, and the test covers neither the second stable state nor a start.

## Two limits of admission

**admission-1 is fixed.** A `normal` publish does not wait for a full window while its sender's own backlog is below what that sender has had confirmed in 500 ms. All such senders together hold at most 500 ms of the site's work.
Late closures and a gateway's report still stop them. One sender that addresses both slow and fast targets is still limited as a whole.

**K18 stays.** A backlog for fewer than 4 responding targets looks the same in a flood as behind one throttled robot, and an ordinary fault must not refuse a `safety` publish.

## Changed checks

| Test | Change |
|---|---|
| `TestTimeoutExtensionFollowsRecentLateness` | The full extension now ends after 3 s instead of 1 s. It has two more cases. |
| The same test, case `rare pauses` | Its pauses of 3 s had no running time between them, which is starvation. They are now 1 s apart, and the former input expects the full extension. |
| `TestOnlyAStandingQueueIsOverdue` | A standing queue needs 2,048 datagrams, and a short one after a wait must not count |
| `TestBacklogOfSlowTargetsRefusesNoPublishToOthers` | No longer an expected failure |
| `TestBackoffLastsWhileBroadcastsSaturateTheSite` | Replaced with its mechanism by `TestBackoffHasAMinimumWhileBroadcastsSaturateTheSite` |
