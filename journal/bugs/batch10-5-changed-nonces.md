# A call was executed twice during an upgrade

- **Found by:** a model tester of the latest fixes.
- **Symptom:** copies of one call passed a gateway of the second release and an upgraded one. Both took effect, so a withdrawn immobilization returned and cleared a zone.
- **Cause:** a regression of [the fix of delayed calls](clientfixes-1-delayed-transfer.md). The nonce hashed the whole encoded request with its times set to zero. The encoder does not omit a zero `Time`, so the new field changed every nonce. No test pinned one.
- **Fix:** the hash covers a frozen list of fields and the operation.
- **Cost:** none.
- **Test:** `TestNoncesEqualThoseOfTheSecondRelease` has a nonce from that release's code for each change of the HTTP API.

## Status

Fixed. Fixes left to try: none known.
