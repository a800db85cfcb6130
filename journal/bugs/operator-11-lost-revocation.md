# A forced recovery undid a revocation in other sites

A model tester of the operator's tools recovered a site from a voter that had missed a revocation. The recovered roster has a higher version,
so it replaced the other sites' copy, and the token worked again.

Under the revised rules, a ledger that imports a roster revokes in its own each unexpired token that the replaced one had and the new one lacks.
Copying every revocation at once was rejected, because it would fill all sites' tables.
That left the token valid until the ledger had a leader, and a removal lost. A gateway now also [keeps the replaced roster](review-1-forked-rosters.md),
and honors its revocations and removals until the recovered ledger has merged them.

Tests: `TestRevocationOutlivesTheRecoveryOfItsSite`, `TestLostRemovalsAndRevocationsHoldUntilARosterIncludesThem`.

## A leader whose wall clock is ahead

A model tester of clocks suspected, by reading, that such a leader drops a lost revocation as expired, so that gateways with the right time accept the token again.
`TestRevocationOutlivesTheRecoveryOfItsSite` showed that, since it expected the drop. Another site now keeps expired revocations too, unless the table had over half of its 4,096 entries and may have been pruned.
A site that merges a lost roster of a lower version still omits them, so a fleet of one site keeps this case. It was not run on real processes.
