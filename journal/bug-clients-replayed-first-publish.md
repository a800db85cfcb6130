# A first publish can report `replayed`

A model tester of the clients suspected it from the code.

- **Symptom:** If the second copy of a call answers first, the caller gets `replayed: true` for a key that it has never used. The message is accepted once.
- **Cause:** The ledger keeps the key of an accepted publish, but not its call.
- **Fix:** None tried. It needs the nonce of each accepted publish.
- **Test:** `TestCopyOfAFirstPublishIsNoReplay`, an expected failure.
