# The failure of a new leader delayed a close by 2.7 s

**Found by** `TestEveryCommandWorksBehindNginx`, which pauses each gateway in turn and then kills one. It failed 3 of 30 runs, with closes of 2.6 to 2.7 s against its limit of 2 s. The bug was never released.

**Cause.** The [overload backoff](../decisions/overload-backoff.md) extends a voter's timeouts by up to 600 ms. The late answers of gateways that have just resumed probably start it without any overload.
A leader that followed another within 10 s got four times that extension, which alone exceeds 2 s.

**Fix.** A new leader gets twice the extension, however many preceded it.

**Cost.** In an overload, successive leaders have less time for their first work. That was not measured on real processes.

**Tests.** That test, unchanged, and `TestNewLeaderGetsMoreTimeOnlyInAnOverload`, which asserted the factor 4 and now asserts 2 and the promised delay.
