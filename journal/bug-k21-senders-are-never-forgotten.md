# Generated sender names fill a site (K21, open)

The developers had documented it, and a model tester of histories showed it: after 4,096 names, a new sender gets a 507 although every message is purged. Nothing is lost, and `max_sender_count` can be raised.

Forgetting idle senders in the ledger was designed, and not built. New senders would start above the highest forgotten sequence. But a sender also has a tombstone in each feed,
from which an absent device gets its gap notice, and a position on each device. Dropping tombstones omits messages without a notice. Keeping them removes the only bound on a feed's `Reset`
and on first-release robots, which then [get no further senders](many-senders.md). A fix needs a gap notice for unnamed senders, which wire format v1 lacks.

## Model review

A model review that did not write the argument read the code, and ran nothing. The fixes are untested.

**This is no proof.** It shows only that a tombstone must stay while a target may still need its gap notice. The limit of first-release robots is separate, and `relay/senderbudget.go` already enforces it.

Forget a sender once its messages are purged, and each target has reported the last one for it as `applied` or has been removed. New senders start above the highest forgotten sequence.
That needs a set of outstanding members for each sender in `ledger/retention.go`, and a feed record that drops its tombstones, under the revised rules.
Cost: a sender's first sequence is no longer 1, and a wiped device gets no gap notice for messages that it had applied. An absent device, or one that never commits, still pins its senders.
