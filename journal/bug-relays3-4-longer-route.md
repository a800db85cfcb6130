# A longer route stalled a patch, and the safety message behind it

A model tester of the relays found it on real processes. After the one-way delay to a robot or over the WAN rose by 15 ms,
a safety message behind a patch of 4 MB took 114 s instead of 6 s. Release 0865a17 has it too. It is **partly fixed**.

A model tester of earlier fixes found the same cause behind two regressions, because normal data and the pages of sender streams
had come under that window between sites. Safety messages were 22 to 25 s late, and a stream lagged by 12 s.

## Cause

A link remembers its lowest round trip for 1 to 2 minutes. The delay window took the increase for a queue, and stayed at one datagram.

## Fix

A window of promoted data, which a safety message waits for, raises its own base after 1 s at one datagram, by at most 200 ms.
It must have carried over a fifth of its node's delay-limited bytes to leaves, or to relays, in that second. The link's base, which
the detection of congestion uses, does not change.

Between sites, every class does so, and only bulk data needs that share. A raised base restarts the window's slow start.
For normal and promoted data there, the second starts once the window is below its initial size. Waiting for one datagram left a stream 3.7 to 4.9 s late.

Simulated links to robots, before that restart was added. The queue is that of 40 transfers on one radio of 20 Mbit/s, with no change of route.

| Windows that raise their base | 4 MiB promoted, 15 ms longer | The same as bulk | Queue, promoted | Queue, bulk |
|---|---|---|---|---|
| None | 117 s | 117 s | 24 ms | 12 ms |
| All | 6.3 s | 6.4 s | 133 ms | 83 ms |
| Promoted | 6.3 s | 117 s | 133 ms | 12 ms |
| **Promoted, with a fifth of the bytes** | 6.3 s | 117 s | 24 ms | 12 ms |

The second and third failed: windows took each other's queue for their route, and every closure would wait in it.
Bulk windows stay excluded, because one with too high a base [starves the backlogs of other relays](bug-k31-inflated-base.md).

| The testers' scripts, on real processes | Before, as they report | After |
|---|---|---|
| Safety message behind a bulk patch | 114 s | 6 and 7 s |
| Behind a normal message of 4 MB | 22 to 25 s | 5.1 s |
| Behind 10 normal messages of 50 KB per second | 22 to 25 s | 0.8 and 1.3 s |
| Lag of a sender stream | 12 s | 0.9 s |

## Cost

Up to four promoted transfers of a relay may take a foreign queue of up to 200 ms for their route, and no longer yield to it.
So may a link between sites. That cost was not measured.

## What remains

The detection takes over a second, during which a stream of normal data builds a backlog.
These transfers still stall until the link forgets its base:

- A patch within a site that no safety message waits for. Without jitter, 4 ms more made it take 44 s instead of 3.6 s.
- Five or more transfers of one relay at once, promoted within a site or bulk between sites, or one beside much faster transfers, until those end.
- A round trip that grows by over 200 ms.

An increase close to the window's target is missed too: with 11 ms more and 5 ms of jitter, promoted data took 31 s.
Not tried: all relays pause their delay-limited data at the same wall-clock time, and measure the empty path.

## Tests

`TestPromotedDataKeepsItsRateOnALongerRoute` and `TestNormalDataBetweenSitesKeepsItsRateOnLongerRoutes` fail without the fix. `TestQueueOfManyPromotedTransfersIsNotALongerRoute` bounds the queue.
Expected failures: `TestBulkDataKeepsItsRateOnALongerRoute`, `TestPromotedDataKeepsItsRateOnManyLongerRoutes`.
