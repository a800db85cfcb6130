# One throttled relay overloaded the gateways

A model tester of the relays found it on real processes: after 150 s at 1 Mbit/s, a scanner caused elections, delayed closures by 4 s, and did not recover.

**Cause.** Its [unbounded pulls](relays-3-unbounded-pulls.md) were all repeated each second. At 16,384 the gateway closed the link, and the scanner repeated them on the next.

**Fix.** Pulls are bounded. A pull beyond the limit, which a relay of an earlier release can still send, is rejected and the link stays.
Such a relay still costs a gateway linear time for each request.

**Tests.** `TestBurstAboveTheLinkRateDrainsAtThatRate`, `TestPullBeyondTheLimitIsRejectedWithoutAnError`.
