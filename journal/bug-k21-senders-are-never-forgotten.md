# Generated sender names fill a site (K21, open)

The developers had documented it, and a model tester of histories showed it: after 4,096 names, a new sender gets a 507 although every message is purged. Nothing is lost, and `max_sender_count` can be raised.

Forgetting idle senders in the ledger was designed, and not built. New senders would start above the highest forgotten sequence. But a sender also has a tombstone in each feed,
from which an absent device gets its gap notice, and a position on each device. Dropping tombstones omits messages without a notice. Keeping them removes the only bound on a feed's `Reset`
and on first-release robots, which then [get no further senders](many-senders.md). A fix needs a gap notice for unnamed senders, which wire format v1 lacks.
