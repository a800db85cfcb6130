# A gateway accepted a revoked token

It was known from an earlier model review, and a model tester of histories showed it with a site that is cut off.

- **Cause:** Only the gateway checked revocations, in its own copy of the rosters.
- **Fix, partial:** A request names its token, and the ledger refuses one that it knows as revoked. That covers a paused gateway, and one on an old disk, except for streams and answers from its own rosters.
- **A connected site** accepted the token until gossip arrived, also after the revocation was answered. The gateway now first waits until each other ledger refuses it. That costs 1.2 s while a site is silent or runs an earlier release, and a site that needs longer counts as cut off.
- **Still open:** A site that is cut off cannot tell a revocation elsewhere from none. It could only refuse every token, and so every closure, while any other site is unreachable. Revoking through a gateway of that site works.
- **Tests:** `TestLedgerRefusesATokenThatItsGatewayStillAccepts`, `TestGatewayPassesOnALedgersRefusalOfAToken`, `TestRevocationIsAnsweredOnceEveryReachableLedgerHasIt`

## After a model review

| Proposal | Result |
|---|---|
| Fail the revocation while a site lacks it | Built, and undone. It named the cut-off site on real processes, but that site still accepted the token. It also failed every revocation in a fleet with a site that is not yet deployed, as in `TestOperateAFleetWithTheInstalledBinary`. |
| Check streams and answers from rosters with the ledger | Not built. A gateway that reaches the ledger also gets its roster, and one that does not must still answer `sites` and `sites recover`. |
| Refuse administration in a cut-off site | Not built. One silent site would block the replacement of voters in all others. |

## Model review

A model review that did not write the argument ran nothing for it, so its proposals are untested.

**The argument holds for publishes and closures in a cut-off site.** Refusing those would let a cut-off peer delay healthy ones. It does not cover:

- **The answer to the revocation.** That gateway knows which sites have not confirmed, yet answers 200 with `{}`. It can list them without failing, so that the operator revokes there too.
- **Administration.** The brief promises none during a partition. A site with a silent peer could refuse enrollments and settings from tokens that are not limited to it, and still accept changes of voters. That needs an upgrade step.

## The wait never ended early

A model tester between sites found that every revocation took the whole 1.2 s in a healthy fleet. The command then failed over, and five revocations wrote 15 audit events.

- **Cause:** The gateway of the other site dropped the token's ID when it forwarded the probe to its leader. The test had a mock gateway.
- **Fix:** It forwards the ID. Under the revised rules, a repeated revocation writes no event.
- **Tests:** `TestResolveOfAnotherSiteIsRefusedForARevokedToken`, `TestRepeatedRevocationWritesNoAuditEvent`

## The revocation looked finished

The gateway answered 200 and the command printed "revoked", although they knew that a site had not confirmed. Any error of the probe also ended the wait.

- **Fix:** The answer is then a 202 with `unconfirmed_sites`. Released clients and `curl --fail` still take it for a success, which the undone attempt did not allow. The Go client returns a typed error, and the command names the sites and exits with 3, as for a pending message.
- **Cost:** A site that is not yet deployed, or runs an earlier release, is named at every revocation. It cannot be told from one that is cut off.
- **Test:** `TestRevocationIsAnsweredOnceEveryReachableLedgerHasIt`

## Model review of the final argument

**The proof for publishes and closures holds.** Tokens with a short life would only move the refusal to their expiry. Administration is neither proved nor attempted, apart from enrollments.
The reviewing model did not write the argument, and ran nothing for it.

## Status

The answer is fixed. That a cut-off site accepts the token for publishes and closures is proved: it gets the same packets with and without the revocation, and refusing in both breaks P5.
Refusing only administration there is no fix either. A cut-off site cannot tell this partition from any other, so it would always refuse a removal and `sites recover`, which must work without the WAN.
The answer now [covers every gateway](trust-gateway-misses-retirement.md), and not only the ledgers. Fixes left to try: none known.
