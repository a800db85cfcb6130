# A first publish reported `replayed`

A model tester of the clients suspected it from the code.

- **Symptom:** If the second copy of a call answered first, the caller got `replayed: true` for a key that it had never used. The message was accepted once.
- **Cause:** The ledger kept the key of an accepted publish, but not its call.
- **Fix:** Under the revised rules, a message with a key keeps the nonce of its call, also in snapshots and pages. The table of nonces was not used, since it forgets after 16,384 calls.
- **Cost:** 8 bytes of memory for each recent message, and about 10 on disk for each one with a key.
- **Test:** `TestCopyOfAFirstPublishIsNoReplay`
