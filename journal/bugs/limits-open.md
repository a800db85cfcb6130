# Work and memory without a bound (limits-02, 04, 05, 07 to 10, 12; large-report; open)

A model tester showed each on real processes of `1fa760ee`, with 3 cores. No fix was tried. [limits-06](limits-06-roster-change-visits-every-publication.md) is fixed, and [limits-02, 05 and 08 to 10](limits-unbounded-reads.md) were fixed later.
The simulator charges no CPU time, so the expected failures of the first three count work, and measure no delay.

| ID | Seen | Cause | Expected failure |
|---|---|---|---|
| limits-02 | 900 streams of a sender with 100,000 pending messages: closures took 6.9 s, with elections | One turn builds a page of 256 statuses for every watch that is behind (`messagewatch/sender.go`) | `TestCloseDoesNotWaitForTheReplaysOfSenderStreams` |
| limits-08 | 625 concurrent member reports with 100,000 pending messages: up to 4.7 s | Each takes about 10 ms, and calls from another gateway run at once (`router/serve.go`) | `TestCloseDoesNotWaitForTheMemberReportsOfAnotherGateway` |
| limits-09 | 500 clients publish to a list of 4,000 names: no closure for 7 to 19 s | A selector above 512 bytes is parsed before admission and again by each voter | `TestRepeatedSelectorIsParsedOnce` |
| limits-05 | 20 slow readers of a sender's stream: over 1,000 MiB | Each stream queues 1,024 pages (`relaydaemon/call.go`) | `TestUnreadSenderStreamHoldsFewStatuses` |
| limits-10 | 40 concurrent lists of 38,000 members: up to 1,260 MiB | Each request holds its whole list | `TestConcurrentMemberListsShareABoundOnMemory` |
| limits-12 | Local publishes got 507 after many messages to a zone of a cut-off site, also after its return | A message whose targets were frozen late is never archived (`isArchivable`) | `TestMessagesToACutOffSiteLeaveMemoryForLocalOnes` |
| limits-04 | Enrollment ended at 16,105 members | A roster must fit one log entry of 1 MiB | `TestSiteEnrollsTwentyThousandMembers` |
| large-report | A report of 4,750 members with 12 zones each got 413 | So must a position report | `TestPositionReportOfTwoMebibytesIsAccepted` |
