# A forced recovery undid a revocation in other sites

A model tester of the operator's tools recovered a site from a voter that had missed a revocation. The recovered roster has a higher version,
so it replaced the other sites' copy, and the token worked again.

Under the revised rules, a ledger that imports a roster revokes in its own each unexpired token that the replaced one had and the new one lacks.
Copying every revocation at once was rejected, because it would fill all sites' tables.
That left the token valid until the ledger had a leader, and a removal lost. A gateway now also [keeps the replaced roster](bug-review-1-forked-rosters.md),
and honors its revocations and removals until the recovered ledger has merged them.

Tests: `TestRevocationOutlivesTheRecoveryOfItsSite`, `TestLostRemovalsAndRevocationsHoldUntilARosterIncludesThem`.
