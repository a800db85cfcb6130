# A damaged payload was repaired at one block a second

A model tester of the core found it on real processes: with 32 damaged blocks on one gateway, a patch expired for a healthy scanner.

**Cause.** Each repaired block revealed the next damaged one, which the pull requested only after a stall.

**Fix.** A chunk that reveals a loss repeats the request at once, so each block takes one round trip.

**Test.** `TestDamagedBlocksAreRepairedWithoutAStallForEach`.
