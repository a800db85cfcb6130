# A first publish reported `replayed`

A model tester of the clients suspected it from the code.

- **Symptom:** If the second copy of a call answered first, the caller got `replayed: true` for a key that it had never used. The message was accepted once.
- **Cause:** The ledger kept the key of an accepted publish, but not its call.
- **Failed attempt:** The ledger kept the nonce of each call, and answered its copies without `replayed`. But the released manual promises `replayed: true` for every repetition of a key, and the script of HISTORY-6 failed. The change was undone.
- **Fix:** `Publish` clears the flag if it chose the key itself. With any other key, the flag means what the manual says: an earlier request had that key.
- **Cost:** None.
- **Test:** `TestPublishWithARandomKeyIsNeverAReplay`
