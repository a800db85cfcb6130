# A longer route stalled a patch, and the safety message behind it

A model tester of the relays found it on real processes. After the one-way delay to a robot or over the WAN rose by 15 ms,
a safety message behind a patch of 4 MB took 114 s instead of 6 s. Release 0865a17 has it too.

A model tester of earlier fixes found the same cause behind two regressions, because normal data and the pages of sender streams
had come under that window between sites. Safety messages were 22 to 25 s late, and a stream lagged by 12 s.

## Cause

A link remembers its lowest round trip for 1 to 2 minutes. The delay window took the increase for a queue, and stayed at one datagram.

## The first fix, which was replaced

A window of promoted data, or one between sites, raised its base after 1 s at one datagram, by at most 200 ms.

Simulated links to robots. The queue is that of 40 transfers on one radio of 20 Mbit/s, with no change of route.

| Windows that raise their base | 4 MiB promoted, 15 ms longer | The same as bulk | Queue, promoted | Queue, bulk |
|---|---|---|---|---|
| None | 117 s | 117 s | 24 ms | 12 ms |
| All | 6.3 s | 6.4 s | 133 ms | 83 ms |
| Promoted | 6.3 s | 117 s | 133 ms | 12 ms |
| **Promoted, with a fifth of the bytes** | 6.3 s | 117 s | 24 ms | 12 ms |

The second and third failed: windows took each other's queue for their route, and every closure would wait in it.
The last left patches within a site, and five or more transfers of one relay, stalled. Between sites it took a slow WAN's queue for the route,
which was one cause of [a collapse](relays-3-unbounded-pulls.md). Each variant guessed whether a delay is a queue.

## Fix

A *route probe* measures that. Every window with a lasting delay pauses until the same second of the wall clock, and then measures the drained path:
with two pings toward a leaf, and with data toward a relay. The delay that remains becomes the window's base, for every class and without a bound.
Any lower sample lowers it again, and the probes continue until the link itself accepts the route. The link's base, which the detection of congestion uses, does not change.

| Mistake on the way | Effect | Correction |
|---|---|---|
| Each link chose its own time | 40 transfers built a queue of 235 ms | The links of a node share one clock |
| Only windows above the target paused | Up to 30 of 100 patches raised their base to the others' queue | A window with half that delay joins the probe |
| A full radio was probed every second | A backlog beside 100 patches took 2.5 s instead of 2.05 s (means of 8 seeds) | After a probe has found a queue, the next comes within 4 s: 2.2 s |

Six simulated patches of 4 MiB take 3.6 to 6.0 s when their routes become 2 to 11 ms longer, with and without jitter.
Three relays that probe at different times keep a mean queue of 13 ms on one radio.

| The testers' scripts on real processes, one run each, before the last two corrections | Originally | First fix | Probes |
|---|---|---|---|
| Safety message behind a bulk patch, WAN and radio | 114 s | 6 and 7 s | 4 and 5 s |
| The same with 130 ms more in each direction | | | 6 s |
| Behind a normal message of 4 MB | 22 to 25 s | 5.1 s | 4.8 s |
| Behind 10 normal messages of 50 KB per second | 22 to 25 s | 0.8 and 1.3 s | 0.4 s |

## A regression, and what remains

`TestFaultScenariosPass` then failed: in `return-in-overload.yaml`, 2 of 4 seeds delayed a returned robot by over 2 s, against at most 1.1 s before. Variants showed that the patches' raised bases caused it, and not the pauses.
A patch to a leaf now keeps the link's base while its relay sends safety data, and five seeds have at most 0.9 s.
Such a patch therefore still stalls after its route becomes longer, unless a closure waits for it. `TestBulkDataKeepsItsRateOnALongerRouteBesideClosures` was the expected failure, until [the patch budget](patches-on-a-full-radio.md) removed that rule.

## Cost

On a full path, promoted and bulk data, and normal data between sites, pause for up to 110 ms every 4 s. They do so every second for up to 2 minutes after a route has become longer.
A transfer is slow for 0.5 to 1.5 s after such a change, or up to 4.5 s on a path that was full. A queue of foreign traffic that outlasts a probe counts as route, so transfers no longer yield to it.

## Tests

`TestBulkDataKeepsItsRateOnALongerRoute` and `TestPromotedDataKeepsItsRateOnManyLongerRoutes` were the expected failures. `TestTransfersKeepTheirRateAfterAnyIncreaseOfTheRoute` has the increases near the target.
`TestQueueOfManyPromotedTransfersIsNotALongerRoute` and `TestQueueOfRelaysThatProbeAtDifferentTimesStaysBounded` bound the queue.
