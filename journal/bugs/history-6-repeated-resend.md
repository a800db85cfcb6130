# The repetition of an accepted resend got 410

Model testers of histories, the ledger and the clients found it (HISTORY-6, LEDGER-4, CLIENTS-12), once the original was purged.

- **Cause:** The gateway read the original before the ledger saw the key.
- **Fix:** After a 410, the gateway submits the publish without targets, so that only a replay succeeds. It also reads the targets after the upload. `ResendMessage` needs the original for its parameters, so after a 410 it looks the copy up by its key, with `resend_key`.
- **Tests:** `TestResendOfAPurgedMessageIsReplayedOrGone`, `TestResendMessageIsRepeatableAfterThePurgeOfItsOriginal`
