# Two rotations split the fleet for good (operator-08)

A model tester ran `authority rotate` from two copies of the fleet directory, through two sites. The sites committed different roots and rejected each other, and every signing command refused both directories.

**Cause.** Each ledger decided alone, and the command wrote to all at once.

**Fix.** A new root commits first in the first site by name. The other directory discards its root, and signs nothing with a root that no site has committed. A fleet that is split already is not repaired.

**Cost.** A rotation begins only while [every site answers](../decisions/forward-trust.md#the-first-site-can-change).

**Tests.** `TestDirectoryDiscardsTheRootOfALostRotation`, `TestOnlyTheFirstSiteCommitsANewRoot`
