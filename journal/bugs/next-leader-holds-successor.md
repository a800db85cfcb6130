# A new leader held the successor of a rejected publish for 1 s

Random simulations found it: at `46c420b`, seed 7106617 delayed two closures by 0.1 s beyond P5.

**Cause.** A leader holds a publish for up to 1 s until its predecessor arrives, unless it has just rejected that one. Only the rejecting leader knew of the rejection.
After a failover, the next one held the successor, and the sender's later closures waited behind it.

**Fix.** Every voter records a rejection when it applies the entry. That record is local, so no entry changes its effect. With only this change, the seed passes at `46c420b`.
Other changes had already made it pass at later commits.

**Limit.** A rejection is kept for 1 s, so a successor that arrives later is still held.

**Cost.** A follower hashes the key of each rejected publish.

**Test.** `TestNextLeaderDoesNotHoldTheSuccessorOfARejectedPublish`.
