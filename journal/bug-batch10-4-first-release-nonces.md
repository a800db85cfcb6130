# A call was executed twice during an upgrade from the first release

- **Found by:** a model tester of the latest fixes.
- **Symptom:** copies of a publish without a key passed a gateway of the first release and a later one, and it was delivered twice.
- **Cause:** the second release made [the same mistake](bug-batch10-5-changed-nonces.md), so the two releases compute different nonces. Their voters compare only one.
- **Fix:** a gateway sends both. `Nonce` is the first release's until the site has settings, and the second's from then on. The revised rules also look up the other,
  which covers a call that spans that entry, and keep it as an alias for a copy that has only that one.
- **Cost:** a second hash and up to 14 bytes for each call, and 16,384 aliases in the state. A gateway of the second release no longer agrees with an upgraded one about a site without settings.
- **Tests:** `nonces_released_test.go`, with nonces from the code of each release. The tester's script passes with either release.

## Status

Fixed for an upgrade from either release. Two cases remain:

- Three releases at once: a gateway of the second release serves a site without settings, or one of the first serves a site with the second's rules.
  Such a ledger compares one nonce, and the two released gateways differ, so no choice agrees with both. `TestCopyThroughTheSecondReleaseToASiteWithoutSettingsIsOneMessage` is the expected failure.
- The later copy passes a first-release gateway that is no voter of the upgraded site, and has no alias. Either 16,384 calls have evicted it, or it is a publish or position update and every site has settings.

Fixes left to try: an alias for every publish, which narrows the second case, and which every fleet would pay for permanently.
