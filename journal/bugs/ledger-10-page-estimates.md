# The caches of pages ignored attributes

A model tester of the ledger published 130,000 messages with 16 distinct attributes each. A restarted follower took 1.5 GiB, three times its limit.

The estimates of a decoded page counted a constant for each message. They now add each distinct description, so a cache holds fewer such pages.

That left a peak of 992 MiB. A heap profile showed the rest: the restarted gateway copied its ledger's feed faster than the disk took the pages.
A long local copy now waits while 16 MiB are unwritten, so such a gateway serves later.

The tests are `TestEstimateOfAPageCountsDistinctAttributes` and `TestLongCopyWaitsForItsPagesToBeWritten`.
