# A gateway that missed a retirement revived the root's tokens (operator-02, 03; J33)

A model tester cut one gateway off, or filled its disk, during `authority retire`, which exited with 0. That gateway admitted a node of the retired root, and recorded its token, which every gateway then accepted.

**Cause.** The command asked no gateway. A node adopted roots only after a write. A record did not name its root, so the ledger could not refuse it. `tokens revoke` likewise asked only the ledgers.

**Fix.** Both commands exit with 3 until every gateway has stored the change. A retirement holds without a write, and the ledger refuses the record of a retired root.
A `GET` checks its token again after its `wait`. A stream checks it every 0.9 s: every 2 s, it outlasted the stated expiry by up to 3 s.

A model review also found that a leaf could lose an offer. One from its second relay replaced a waiting or unstored one, and neither was repeated. Offers are now merged.

**Cost.** See [the decision](../decisions/forward-trust.md#costs).

**Tests.** `TestRevocationNamesEachGatewayThatHasNotStoredIt`, `TestGatewayThatCannotWriteRefusesTheRetiredRoot`, `TestLedgerRecordsNoTokenOfARetiredRoot`, `TestTokenThatIsRevokedDuringAWaitGetsNoAnswer`, `TestOffersOfTwoRelaysKeepTheRetirementAndTheCertificate`
