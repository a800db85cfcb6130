# A resend had another identity in each copy (ledger-01, 02, 05; record-31, 32, 33)

Two model testers found these on real processes, and the checker of one found the first under load.

- **Symptoms:** A cancelled resend was accepted after the sender's next message. Three copies of one call gave three messages. A resend with a wider `--resend-to` returned the narrower copy as `complete`.
- **Cause:** The gateway replaced `if_latest` with the latest version that it saw, and the nonce covered that value. The fingerprint had its own list of fields, which lacked `resend_to` and `keep_required`.
- **Fix:** `Publish.GetStatedParameters` removes all that a gateway derives, and both hashes use it. A stated `if_latest` is no longer replaced. The default key of `messages resend` depends on the scope.
- **Cost:** A resend that 0.4.0 has accepted gets 422 if it is repeated with its key after the upgrade, unless it had only the default parameters and no subject. A wider resend also reaches the devices that have the narrower copy.
- **Tests:** `TestEveryChangeTakesEffectAtMostOnceAndUndoesNoLaterOne`, `TestKeyOfAResendCoversItsScopeAndItsStatedPrecondition`, `TestWiderResendReachesTheFurtherTargets`
