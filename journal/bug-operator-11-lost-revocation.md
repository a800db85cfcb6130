# A forced recovery undid a revocation in other sites

A model tester of the operator's tools recovered a site from a voter that had missed a revocation. The recovered roster has a higher version,
so it replaced the other sites' copy, and the token worked again.

Under the revised rules, a ledger that imports a roster revokes in its own each unexpired token that the replaced one had and the new one lacks.
Copying every revocation at once was rejected, because it would fill all sites' tables. A gateway's directory adopts the roster before
its ledger does, so the token works for that moment, or for as long as the ledger has no leader. A lost removal of a member stays lost.

Test: `TestRevocationOutlivesTheRecoveryOfItsSite`.
