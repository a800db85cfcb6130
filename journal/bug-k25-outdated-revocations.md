# A gateway accepted a revoked token

It was known from an earlier model review, and a model tester of histories showed it with a site that is cut off.

- **Cause:** Only the gateway checked revocations, in its own copy of the rosters.
- **Fix, partial:** A request names its token, and the ledger refuses one that it knows as revoked. That covers a paused gateway, and one on an old disk, except for streams and answers from its own rosters.
- **Still open:** A site that is cut off cannot tell a revocation elsewhere from none. It could only refuse every token, and so every closure, while any other site is unreachable. Revoking through a gateway of that site works.
- **Tests:** `TestLedgerRefusesATokenThatItsGatewayStillAccepts`, `TestGatewayPassesOnALedgersRefusalOfAToken`

## Model review

A model review that did not write the argument read the code, and ran nothing. The fixes are untested.

**The argument holds for a cut-off site's own publishes and closures:** refusing them breaks P5. Three parts are not covered:

- **The revocation succeeds without saying where it does not hold.** Let `revokeToken` in `api/authorization.go` ask each site's ledger, and name those that lack it; the command then fails until it is repeated. Cost: one call for each site.
- **Streams and answers from a lagging gateway's rosters:** check the token with the site's ledger when the request begins, and at each `tokenCheckInterval`. Cost: those reads, and a 503 without a quorum.
- **Administration in a cut-off site:** no promise needs enrollments or settings during a partition, so they can require `refreshRosters`. Cost: a site that is lost for good needs an explicit override.
