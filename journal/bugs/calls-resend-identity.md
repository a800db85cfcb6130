# A resend had another identity in each copy (ledger-01, 02, 05; record-31, 32, 33)

Two model testers found these on real processes, and the checker of one found the first under load.

- **Symptoms:** A cancelled resend was accepted after the sender's next message. Three copies of one call gave three messages. A resend with a wider `--resend-to` returned the narrower copy as `complete`.
- **Cause:** The gateway replaced `if_latest` with the latest version that it saw, and the nonce covered that value. The fingerprint had its own list of fields, which lacked `resend_to` and `keep_required`.
- **Fix:** `Publish.GetStatedParameters` removes all that a gateway derives, and both hashes use it. A stated `if_latest` is no longer replaced. The default key of `messages resend` depends on the scope.
- **Cost:** A wider resend also reaches the devices that have the narrower copy.
- **Tests:** `TestEveryChangeTakesEffectAtMostOnceAndUndoesNoLaterOne`, `TestKeyOfAResendCoversItsScopeAndItsStatedPrecondition`, `TestWiderResendReachesTheFurtherTargets`

## A bug of this fix (tupgrade-04, 08)

A model tester of upgrades repeated a resend after an upgrade, and through gateways of both releases. It got a 422, or two copies, because 0.4.0 sends and stores no scope.
The nonce now omits those terms, and a fingerprint without them matches any. Such a resend thus keeps the behavior of 0.4.0, in which another scope under one key is a replay.
The test is `TestResendWithUnknownTermsHasTheIdentityOfOneWithAny`.
