# A Publisher continues after a rejected message

A model tester of the clients found it: a second run changed the payload of an accepted key and got 422, but its successors were accepted.

- **Cause:** The earlier run's message satisfies `after`.
- **Fix:** None yet. Sending one message at a time until the first answer that is no replay ended the symptom, but failed `TestPublisherResendsTheChainBehindALatePublish`, which needs the first message to overlap with later ones. `after` probably has to carry the predecessor's fingerprint.
- **Test:** None.
