# A copied directory without an owner confirmed another node's messages

This was [known](../decisions/data-directory.md), and a model tester of histories showed it on real processes: a robot started on a copy of another robot's directory, without `owner`, and confirmed a message that only the other had got.

**Cause.** An adopted inbox repeated its stored claims. Once its records are deleted, nothing tells a copy from the node's own directory.

**Fix.** At an adoption, the claims for committed messages become skipped ones. An uncommitted message is claimed alone, because the sequences before it may have targeted only the new host.
A record in the log keeps that across restarts, and `owner` is written only once it is durable.

**Rejected by reasoning.** Fetching the committed messages again proves that the node holds them, but the foreign cursor still hides them from the application. Handing them over again repeats them on every genuine directory.

**Cost.** A node that is upgraded from the first release, or has lost `owner`, does not confirm its committed messages again. The clearance of such a message needs a new closure,
and a receipt that had not reached the ledger is lost, so that peer ends as `expired`. Zone closures are not affected.

**What remains.** On a copy, the application gets no gap notice for the messages that the foreign cursor covers. They stay `pending`. That is J13, and `TestCopyOfADirectoryWithoutAnOwnerGivesANotice` is its expected failure.

Tests: `TestUnmarkedInboxConfirmsNothingThatAnotherNodeCommitted`, `TestAdoptedInboxClaimsOnlyTheMessagesThatItHolds`.

## Failed attempt for J13: a notice at each adoption

The prototype gave a subscriber a notice for all that an adopted directory had committed, and the expected failure passed. `TestOwnDirectoryWithoutAnIntactOwnerIsAdopted` failed: a node's own application got a notice for a message that it had handled.
Every robot that is upgraded from 0.1.0 would get one for each sender, which is the bug [delivery-06](notices-of-lost-epochs.md). It was undone.

No narrower rule exists. If the committed messages targeted both nodes, the copy equals the directory that this node would have written. The ledger lacks its receipts in both cases, if they were lost at its last stop.
