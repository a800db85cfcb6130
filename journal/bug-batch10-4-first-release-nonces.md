# A call can be executed twice during an upgrade from the first release

- **Found by:** a model tester of the latest fixes.
- **Symptom:** copies of a publish without a key passed a gateway of the first release and a later one, and it was delivered twice.
- **Cause:** the second release made [the same mistake](bug-batch10-5-changed-nonces.md), so the two releases compute different nonces. A gateway can send only one, and voters of those releases compare only that.
- **Not attempted:** it was found too late. Using the first release's nonce until the site has settings would not suffice: two upgraded gateways would then disagree about a call that spans that entry.
- **Test:** `TestNonceEqualsThatOfTheFirstRelease` is the expected failure.

## Status

Open. Fixes left to try: that choice of nonce, with the other one in a further field that the revised rules look up too.
