# The caches of pages ignored attributes

A model tester of the ledger published 130,000 messages with 16 distinct attributes each. A restarted follower took 1.5 GiB, three times its limit.

The estimates of a decoded page counted a constant for each message. They now add each distinct description, so a cache holds fewer such pages.

The test is `TestEstimateOfAPageCountsDistinctAttributes`.
