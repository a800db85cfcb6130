# A relay dropped the claims of an unproven start

A model tester of recent fixes found this regression of the [K2 fix](k2-copied-key.md). A robot of `77f2f04` returned to a backlog of over 64 runs, and lost its link within the 4 s in which its start was unproven. 192 of 320 handled messages stayed `pending`.

**Cause.** A relay neither stored nor archived the claims of an unproven session, and the robot had forgotten them.

**Fix.** Once the start is registered, they go to claim files that name it, on the relay and on its neighbor. They become ordinary claims when the ledger proves that start, and are deleted if the member is a duplicate.
The proof of a later start counts too, for a robot that restarts again at once, but only on the relay that received the claims, and only if it cannot have missed a duplicate. A relay also writes its claim files when it shuts down.
With a paused or restarted robot, or a stopped or killed relay, 3 of 10 runs on real processes lost receipts before, and none of 10 after.

**Cost.** Until the verdict, a relay holds these claims for each device separately. If an original restarts before its copy is detected, the ledger takes both for restarts, and the stored claims of the copy count (K2).

**Open,** as part of [LEDGER-2](ledger-2-forgotten-receipts.md). Such a robot still loses them if its session closes before it has registered, or unproven at a gateway of another site,
or if it restarts again while its relay is down or cut off. No verdict then excludes a copy, except at the other site, where no storage for them was built.

**Test.** `TestClaimsOfAnUnprovenStartWaitForItsVerdict`.
