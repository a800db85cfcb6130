# Receipts

## Problem

5.7 million deliveries/s must end as exact per-peer states in a ledger, with no node receiving more than 5,000 frames/s,
and no loss, repetition or reordering of frames may produce a false state.

## Options

| Option | Verdict |
|---|---|
| One bitmap per message, merged at relays | Exact, but relays need per-message state, and a device that returns after 20 s dirties 3,000 bitmaps. |
| A watermark per member, with refusals as exceptions | Smallest, but a watermark that arrives before its exception reports a refused message as delivered. Rejected. |
| Cumulative range claims, merged by equality of the claim | Chosen. Relays need no per-message state: the claim is a map key and the members are a bitmap. |

Claims start at the beginning of the run (sequence 1 for a device without gaps), not at the last report. Healthy devices
then make identical claims, and each claim supersedes all earlier ones, so a lost frame is repaired by the next. The cost
moves to the ledger, which must not walk the whole range each time (`ledger.md`).

## Incarnations

Clearance needs "confirmed since the latest start", and a merged bitmap loses who made the claim when.

- A tag on the fact, "the relay knew all registrations through number n": compact, but the relay must follow registrations,
  and merging facts with different tags loses information.
- A new bit index for each start: other sites do not know the mapping, and bitmaps become sparse.
- One integer per member beside the bitmap, only in facts for the members' own ledger. Chosen: 1 or 2 bytes per member,
  on the LAN only.

Registration is a compare-and-set. With a plain increment, a delayed request of an earlier start could overtake the live
one, and the live robot's receipts would never count again.

## Reliability

Links are reliable, but relays crash and leaders drop proposals. End-to-end acknowledgement of receipts would need
per-device state at the leader. Instead each relay keeps the latest claims of its own devices and repeats them when its
path to the ledger changes (the request travels down the tree) and every 2 s. The leader drops what it already has before
proposing.

## Staleness

The first idea was a beacon that carries its age down the tree. A relay that is paused with a beacon in its socket buffer
would pass it on as fresh. With poll and answer, the age is counted from the poller's own clock reading before the
request, so every delay errs toward "stale".
