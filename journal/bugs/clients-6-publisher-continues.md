# A Publisher continued after a rejected message

A model tester of the clients found it: a second run changed the payload of an accepted key and got 422, but its successors were accepted.

- **Cause:** The earlier run's message satisfied `after`.
- **Failed attempt:** Sending one message at a time until the first answer that is no replay failed `TestPublisherResendsTheChainBehindALatePublish`, which needs the first message to overlap with later ones.
- **Fix:** Each Publisher sends a random ID. Under the revised rules the ledger remembers the keys that each ID has reached in order, and `after` requires one of them.
  [An evicted key](history3-6-evicted-predecessor.md) caused a 412. The client also stops behind a replay that follows the failed message.
- **Cost:** Up to 16,384 more entries in the table of nonces.
- **Test:** `TestPublisherStopsAtAKeyWhoseContentHasChanged`
