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

## A second look

This design keeps one writer for each feed. It is **not built**.

1. The sender's ledger commits the publish at once, and appends a record with the selectors and no targets. That fixes the sequence, and the position in the feed.
2. The target site's leader gets that record, evaluates the selectors, and commits "position P of that feed has these targets" to the site's own feed. The first such commit wins, so it is frozen once. It follows the call, so it sees every position acknowledged before it.
3. A relay offers the message when it has both records. The sender's ledger adopts the set with the first receipts.

That is one WAN round trip and one more local commit, a computed median of 95 ms instead of 131. These obstacles remain:

| Obstacle | Why it is hard |
|---|---|
| An offer names the sender's previous message to that device | Every later record of that sender must wait at the relay for the targets. Today the ledger holds them back, so a relay's index, pages, tombstones and stored summaries all assume that a record is complete. |
| The two records are purged by different ledgers | The target site must keep the set until the origin has adopted it, and until no relay can load the first record, which may be days after a WAN cut. |
| The target site loses history between steps 2 and 3 | It would choose again, after some robots have the message. The origin would then show a target set that omits a robot which has it, or changes. Rule 3 allows neither, so the first history's choice has to be recovered from robots, or the message must fail. |
| Expiry | The origin can expire the message as unresolved while the target site releases it. Today an unresolved message reaches nobody. |

Two variants of the lease were also weighed. If the target site **pushes** each move to the lease holders before it acknowledges it, the cache is always valid; but a WAN cut then stalls position reports for the length of the lease, and with them the robots of a site that should work alone.
If it instead **delays** each acknowledgement by 100 ms, an answer stays valid for that long and nothing is revoked; but each origin must then poll each site 20 times a second, for one closure per pair in 36 s of `kestrel.yaml`.
