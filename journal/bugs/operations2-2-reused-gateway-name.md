# A wiped gateway rejected peers that were enrolled again under their names

A model tester of the operator's tools replaced two gateways, and then enrolled them again under their earlier names. The third never rejoined after a wipe, and accepted a revoked token.

**Cause.** The [exchange with unlisted gateways](operator-5-wiped-former-voters.md) refused any name that the old roster had.

**Fix.** A higher index with the same name in the same site proves that the known member was removed, so that peer may send rosters. [The saved rosters](k1-former-sole-voter.md) also cover an emptied `data`.

**Cost.** None. **Test.** `TestUnlistedGatewayMayReuseANameOfItsSite`.
