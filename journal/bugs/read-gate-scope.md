# The read gate slowed short reads, and missed other floods (tcursors-03 to 07)

**Found by** a model tester, on real processes with 2 cores of a shared machine: 3 gateways and 4,000 members. Each figure is of one run.

| ID | Seen | Cause | Fix | After |
|---|---|---|---|---|
| tcursors-03 | 60 clients read one member at 1,100 a second, and the peers of a message to one robot at 1,000. Before [the gate](../decisions/read-gate.md), those were 4,300 and 3,800. | Every listing took a turn of the gate, and a turn takes about 1 ms | A listing of at most 128 members or targets bypasses it | 5,100 and 4,500 |
| tcursors-04 | 300 clients published `safety` messages to a list of 4,000 names. Another sender's closure took 6.9 and 7.1 s, with an election. | `safety` bypassed the gate | It has its own queue there, without a time limit | 0.66 s, no election |
| tcursors-05 | A list of one name or of the gateways, as commands read it, waited behind all unread lists, and then got a 429. Shown in a test only. | It reserved memory for whole sites | Only the members that its names and classes allow count, and 256 need no reservation | No wait |
| tcursors-06 | 500 clients read `/metrics`, which needs no token. Closures took 2.4 and 2.7 s. | Each scrape takes the node's lock several times, in the same queue as closures | One scrape at a time | 0.56 and 0.43 s; the first run had one election, for an unknown reason |
| tcursors-07 | 300 clients listed members by 4,000 names. Closures took 2.7 s, and in another run 1.3 s with an election. | The gateway parsed all selectors at once, on the processors of its node | One long selector at a time | 0.45 and 0.32 s |

**Cost.** A `safety` publish with over 4 KiB of selectors waits for one read of each other kind, and for earlier ones of its own kind.

**Tests.** `TestShortListingsDoNotWaitForTheReadGate`, `TestCloseDoesNotWaitForPublishesWithDistinctLongSelectors`, `TestConcurrentMemberListsShareABoundOnMemory`,
`TestOneScrapeAtATimeWaitsForTheNode`, `TestOnlyLongSelectorsWaitForAnotherParse`.
