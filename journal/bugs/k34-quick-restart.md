# A node that restarts within 3 s can grant more than its buffer (partly fixed)

This is known from reading. [The journal of credit](../decisions/credit.md#restarts-not-closed) has the cause and the earlier measured attempts.

**Fix.** A start leaves room for one earlier run, but each start of a crash loop granted that room again. A node now starts no sooner than 3 s after its previous start,
which it reads from the modification time of its `owner` file. At most two runs then overlap. The simulator and the C leaf do not have this wait.

A run whose grants leave no room for another, as during a patch or a failover, also updates that time every 250 ms. The next start then waits until those grants have lapsed.
Waiting after every run was rejected: it would delay each quick restart of an idle node for nothing.

**Cost.** A node starts up to 3 s later if it ran for less than 3 s, stopped with large grants, or has a directory that was just copied.

**What remains.**

- The update is a job, so that a hung disk cannot block the node. A crash between a large grant and the end of that job is not covered.
- Restarts with an empty or unwritable directory. Such a start cannot tell the first run from one after any number of short runs, and relays do not know each other's grants.
  Only 3 s of silence after every such start is a bound, and that exceeded the limits of `catch-up.yaml`. `TestGrantsOfQuickRestartsFitTheBuffer` is an expected failure.

Tests: `TestStartWaitsForTheLargeGrantOfATransfer`, `TestOnlyABusyLeafLeavesNoRoomForARestart`, `TestSecondStartWaitsForTheGrantsBeforeTheFirst`, `TestStartDelayEndsWhenEarlierGrantsHaveLapsed`.
