# A call was executed twice during an upgrade from the first release

- **Found by:** a model tester of the latest fixes.
- **Symptom:** copies of a publish without a key passed a gateway of the first release and a later one, and it was delivered twice.
- **Cause:** the second release made [the same mistake](batch10-5-changed-nonces.md), so the two releases compute different nonces. Their voters compare only one.
- **Fix:** a gateway sends both. `Nonce` is the first release's until the site has settings, and the second's from then on. The revised rules also look up the other,
  which covers a call that spans that entry, and keep it as an alias for a copy that has only that one.
- **Cost:** a second hash and up to 14 bytes for each call, and 16,384 aliases in the state. A gateway of the second release no longer agrees with an upgraded one about a site without settings.
- **Tests:** `nonces_released_test.go`, with nonces from the code of each release. The tester's script passes with either release.

## An alias for every call

Publishes and position updates got an alias only while a site had no settings, so a later copy through a first-release gateway that does not vote was executed again. A ledger cannot know whether another site has such a gateway.
Each of these calls now gets one. Publishes, position updates and all other calls have separate tables, because in a common one the frequent calls would evict the alias of an immobilization.

**Cost.** For good, and for each ledger: two more tables of 16,384 aliases, which is about 0.6 MB in a snapshot and, by estimate, 2 MB of memory once they are full.

**Tests.** `TestCopiesOfAPublishThroughDifferentReleasesAreOneMessage`, `TestCopyThroughTheFirstReleaseRestoresNoPosition` and `TestFrequentCallsEvictNoAliasOfAnotherOperation`.

## Status

Fixed for an upgrade from either release. Two cases remain:

- Three releases at once: a gateway of the second release serves a site without settings, or one of the first serves a site with the second's rules.
  Such a ledger compares one nonce, and the two released gateways differ, so no choice agrees with both. `TestCopyThroughTheSecondReleaseToASiteWithoutSettingsIsOneMessage` is the expected failure.
- The later copy passes a first-release gateway that is no voter of the upgraded site, after 16,384 further calls of its kind have evicted the alias.

Fixes left to try: none known.
