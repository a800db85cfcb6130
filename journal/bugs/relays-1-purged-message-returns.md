# A purged message returned after a WAN cut

A model tester of the relays found it on real processes. After a long cut, on a slow WAN, a robot got the payload of a purged message,
and another waited forever for a payload that no node had.

**Cause.** A `Reset` gives a copy the origin's `Base` and no records. While the snapshot was slow, gossip repair pulled from a neighbor
that still had the feed from before the cut. Its records filled the holes of the new `Base` with purged Publish records. The origin's snapshot
continued behind them, without their Expire records.

**Fix.** Below `Base.PurgedThrough`, a copy takes records only from a snapshot with the same `PurgedThrough`. This holds for every source, so also between
two scanners. Repair ignores a neighbor whose head is below that position. Both releases send the field, so mixed fleets need nothing more.

**Cost.** A copy whose upstream has purged less subscribes again every 400 ms, until that upstream has caught up.

**Test.** `TestPartialCopyIgnoresASourceThatHasPurgedLess`.
