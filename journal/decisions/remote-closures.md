# Why a remote closure takes two WAN round trips

## Problem

The target for a sender in another site is a closure p99 of 150 ms, with 40 ms for a WAN round trip. In 12 simulated seconds of `kestrel-6.yaml`
the median is 131 ms (49 samples), against 47 ms for local senders. With 38,000 processes the medians are 148 and 62 ms.

The difference is two round trips and 4 to 6 ms. The sender's leader first asks the target site which robots are in the zone. Only then does it commit
the message, whose record and receipts make the second trip. Removing hops, commits or intervals could therefore gain at most 6 ms.

## Options

A zone selector must see every position that was acknowledged before the call, and a target set never changes. None of these was built.

| Option | Computed median | Obstacle |
|---|---|---|
| Overlap the query with the commit and the payload's transfer | 128 ms | The record needs the answer, so the second trip still starts after the first. |
| Send to cached targets, and verify them meanwhile | 91 ms | After a move, a robot that is no target gets the message. One that was left out confirms a range that spans it, so it cannot be added later. |
| Cache positions under a lease | 91 ms | Each move waits a round trip to revoke the leases, and for their expiry when the WAN is cut. Robots move all the time, so the cache would rarely be valid. |
| The target site commits the target set in its own ledger, and releases the message at once | 94 ms | Safe in principle. But a feed has one writer, and this record would have two. It needs a new record type at every relay, an order against the sender's other messages, and rules for a loss of history in either ledger. |

## Choice

The protocol stays. The last option is the one to build if a single ordered sender must close zones in many sites within 150 ms.
A program that needs no order between sites can name one sender in each target site, through any gateway. That site's own ledger then resolves the zone.
