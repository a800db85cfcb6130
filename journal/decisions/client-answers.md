# What the client may believe

**Validity.** A gateway deducted only the delay of a watch's first response, so a rising delay extended a clearance. A single read for
each heartbeat would fix that, but would report changes late. The leader now sends the time since the watch began, which bounds the age of
each response. A leader that does not send it causes a new watch about twice a second.

**Rejections.** Any 4xx counted for all copies of a change, also the plain 400 of an HTTP server that could not read one. Trusting only
the ledger would let one malformed publish and a dead gateway block a sender forever. So a problem has `final` when the ledger has
recorded it, or when it is malformed, invalid or fails its precondition. Otherwise the outcome stays unknown while any gateway may have a copy.

**Retries.** Each of N calls repeated all M unresolved ones. One call per scope now repeats them while the others wait.
Each gateway has its own backoff and `Retry-After`, so that a failover stays immediate. Answers refill the retry budget, because at
its fixed 50 retries a second a backlog of 4,500 calls would need 90 s.
