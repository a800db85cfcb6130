# Dissemination

## Problem

A payload must reach each relay about once (amplification at most 1.05), any relay must be able to fill any gap, and a
device must be able to tell "not for me" from "lost" without hearing about other messages.

## Unit of replication

| Option | Digest size | Verdict |
|---|---|---|
| A watermark per sender, with "previous message to this site" in each header (the starting design) | One entry per sender that ever targeted the site: unbounded, since senders are created on first use | Expiries need a second mechanism, and a lost last message needs a heartbeat per sender. |
| One ordered feed per (origin site, target site), holding publishes, expiries and purges | One entry per origin site: 60 | Chosen. |

The cost of a feed is head-of-line blocking between senders, for headers only: a lost datagram delays other senders'
headers by one retransmission, on wired links. Payloads that are large or bulk never travel in the feed. (Reasoned, not
measured against the per-sender design, which was not built.)

A first sketch trimmed feeds at the front only. One message with a retention of a day would then pin 13 million headers.
Feeds therefore have holes below `PurgedThrough`, and a subscriber that is below that point restarts from the base. A reset
streams from a copy of the record pointers: with a live cursor, each purge during a long catch-up would force another
reset, without end.

Tombstones: a single floor per sender would give every device that was not recently targeted a false gap notice on each
reconnect. One "last purged message" per (sender, member), stored as disjoint bitmaps, is exact about *whether* a device
missed something, and only approximate about the range.

## Who pushes to whom

| Option | Why not |
|---|---|
| Plumtree (graft and prune on duplicates) | Ignores capacity and sites; a payload can enter a site several times before the tree settles. |
| Distance-vector or path-vector routes to each origin's leader | General, but needs beacons or suffers path exploration when one of 60 sites is cut off. |
| One hub per site (the ledger leader) | A leader failure would also reconnect 59 WAN links, and a site without quorum would get no remote messages. |
| Rendezvous hashing of origins over live gateways; other relays pick a parent of lower rank | Chosen: no agreement, no cycles among non-gateway relays, and one failure moves 1/n of the origins. |

Routes through a third site are solved below this layer, by tunnelling links. That one mechanism covers feeds, receipts,
Raft and API calls; a routing protocol at the feed level would have covered only the first two.

## Feeds are not stored on relays

A restarted relay copies the headers again (about 150 B each) and finds the payloads on its disk by digest. That removes a
second log with its own recovery rules. The price: after a power cut of a whole site *while* its WAN is down, messages of
other sites are unavailable until the WAN returns. Their receipts could not have left the site anyway.

## Bursts to devices

A delivery costs a device a wake-up, a write, an fdatasync and a receipt, and the sync alone is 90 us or more of CPU.
Delaying the sync on the device saves only the sync. Delaying the *send* on the relay saves all four, and lets the relay
use one segmented socket call. So normal messages leave in bursts, on a grid with 14 phases so that 633 devices do not
sync at the same instant. Safety messages are never delayed.
