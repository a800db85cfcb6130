# Other senders evicted a publisher's predecessor

A model tester of histories found this regression of [CLIENTS-6](clients-6-publisher-continues.md). After 16,384 publishes of other senders, `after` with a retained key got an untrue 412 on every retry.

- **Cause:** One queue of the site had the keys that each publisher ID had reached.
- **Fix:** Under the revised rules, 32 bits of a message's fingerprint come from the publisher ID, so that fact lasts until the purge and takes no memory. Only replays of another run's messages use the queue.
- **Cost:** The check of a repeated key's parameters, and that of the publisher, each have 32 bits. The payload's digest is still compared in full.
- **What remains:** After 16,384 further replays, a replayed predecessor must be repeated. The 412 says so.
- **Test:** `TestOtherPublishersEvictNoAcceptedPredecessor`
