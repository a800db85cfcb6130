# Reads without a bound on work or memory (limits-02, 05, 08, 09, 10)

**Found by** a model tester, on real processes of `1fa760ee` with 3 cores. The last column is one run of each script after the fix, on 3 cores of a shared machine.

| ID | Trigger | Cause | Before | After |
|---|---|---|---|---|
| limits-02 | 900 streams of a sender with 100,000 pending messages | One turn built a page for every watch that was behind | Closures 6.9 s, with elections | 0.08 s |
| limits-08 | 625 concurrent member reports | Each takes about 10 ms, and calls from another gateway ran at once | 4.7 s | 0.19 s |
| limits-09 | 500 clients publish to a list of 4,000 names | Each selector was parsed at every use, and before admission | 7 to 19 s | 0.49 s |
| limits-05 | 20 slow readers of a sender's stream | Each stream queued 1,024 pages, and kept two map entries for each pending message | Over 1,000 MiB | 301 MiB |
| limits-10 | 40 concurrent lists of 38,000 members | Nothing bounded the number of lists in memory | 1,260 MiB | 406 MiB |

**Fix.** [One gate](../decisions/read-gate.md) paces the first three, and a stream pauses while its reader is behind. Pending sequences are kept in bit sets.
Member lists reserve their memory from 64 MiB.

**Cost.** Long reads get at most half of the leader's thread. One that waits 2.5 s gets a 429, as does a member list that waits 20 s for memory.
Each long read wakes the leader once more.

**Tests.** `TestCloseDoesNotWaitForTheReplaysOfSenderStreams`, `TestCloseDoesNotWaitForTheMemberReportsOfAnotherGateway`,
`TestCloseDoesNotWaitForPublishesWithDistinctLongSelectors`, `TestRepeatedSelectorIsParsedOnce`, `TestUnreadSenderStreamHoldsFewStatuses`,
`TestSenderStreamOfAnotherGatewayAdvancesAtItsReadersSpeed`, `TestConcurrentMemberListsShareABoundOnMemory`, and those of package `readgate`.

**Changed check.** The expected failure of limits-10 had an arbitrary bound of 16 MiB for 40 lists of 5,000 members. The test now has the product's 64 MiB, and lists of 16,000.
