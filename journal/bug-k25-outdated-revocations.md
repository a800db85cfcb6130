# A gateway accepted a revoked token

It was known from an earlier model review, and a model tester of histories showed it with a site that is cut off.

- **Cause:** Only the gateway checked revocations, in its own copy of the rosters.
- **Fix, partial:** A request names its token, and the ledger refuses one that it knows as revoked. That covers a paused gateway, and one on an old disk, except for streams and answers from its own rosters.
- **Still open:** A site that is cut off cannot tell a revocation elsewhere from none. It could only refuse every token, and so every closure, while any other site is unreachable. Revoking through a gateway of that site works.
- **Tests:** `TestLedgerRefusesATokenThatItsGatewayStillAccepts`, `TestGatewayPassesOnALedgersRefusalOfAToken`
