# A commit with a state undid a skip, and a release missed senders

**Found by** a model tester of the rules of commits (tapp-01 on real processes; the release by reading the code, and in a test).

**Symptoms.**

- A socket program committed `ID:skipped` at once, as the guide says, and later its positions with a `state`. Those end before the skipped entry, so the position moved back.
  `safety_waiting` stayed true, which stops a robot, and the next subscription got a `deleted` notice for the skipped message. Any message of another sender caused such a commit.
- `Node.Release` of a cursor that had just been committed passed the earlier entries of only one sender.

**Causes.** Every lower commit with a state lowered the position. The Go API omits the senders that are unchanged since the last commit, also those whose skip still waited.

**Fixes.** A commit lowers a position only if a handled entry follows its own. The Go API passes all senders again whenever a committed position differs from the cursor's.

**Cost.** A program that returns to an older state, and has only skipped or released since, keeps the later position. After a restart of the node, a handled gap notice that follows a skip counts as a skip there.

**Tests.** `TestCommitWithAStateUndoesNoSkip`, `TestCommitWithAStateLowersThePositionPastAHandledEntryBeforeASkip`, `TestReleasePassesTheDeferredSkipsOfEverySender`.
