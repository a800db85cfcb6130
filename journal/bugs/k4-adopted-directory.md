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
