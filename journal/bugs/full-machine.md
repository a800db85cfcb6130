# A full machine turns into seconds of delay

The bug is reduced, and still open. All figures are single runs on a shared machine, with data on tmpfs and a temporary probe. They show directions and no gain.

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

## Two limits of admission

**admission-1 is fixed.** A `normal` publish does not wait for a full window while its sender's own backlog is below what that sender has had confirmed in 500 ms. All such senders together hold at most 500 ms of the site's work.
Late closures and a gateway's report still stop them. One sender that addresses both slow and fast targets is still limited as a whole.

**K18 stays.** A backlog for fewer than 4 responding targets looks the same in a flood as behind one throttled robot, and an ordinary fault must not refuse a `safety` publish.

## Changed checks

| Test | Change |
|---|---|
| `TestTimeoutExtensionFollowsRecentLateness` | The full extension now ends after 3 s instead of 1 s. It has two more cases. |
| `TestOnlyAStandingQueueIsOverdue` | A standing queue needs 2,048 datagrams, and a short one after a wait must not count |
| `TestBacklogOfSlowTargetsRefusesNoPublishToOthers` | No longer an expected failure |
| `TestBackoffLastsWhileBroadcastsSaturateTheSite` | Replaced with its mechanism by `TestBackoffHasAMinimumWhileBroadcastsSaturateTheSite` |
