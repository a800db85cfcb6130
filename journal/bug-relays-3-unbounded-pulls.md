# A burst above the WAN's rate stopped the transfers

A model tester of the relays found it on real processes, without any fault: 519 of 8,006 messages arrived within a retention of twice the time that the WAN needed.

**Cause.** A relay started a pull for every live record. A pull that only waited for its turn counted as stalled after 1 s and moved to the next source,
so the link carried cancelled transfers, to all three gateways.

**Fix.** Payloads that nobody has asked for wait in one queue for each feed and class, with 32 slots. For small payloads the limit follows the rate of completions.
A request of a device or a relay bypasses the queue. A pull is not stalled while its source serves an earlier pull of the same feed and class.
Those are finite, so a pull that the source cannot serve still moves.

**A gap in that fix.** A second model tester sent four `normal` messages of 4 MB over a WAN of 5 Mbit/s. None arrived in 102 s: that class had no congestion control,
and the WAN dropped over 90% of its packets. Between sites it now uses the delay window beyond 16 KiB in flight. The four take 28 s, of which the WAN needs 26 s.

**Open.** A third model tester still saw the collapse at 1 Mbit/s, and half the rate at 2 Mbit/s. It was not traced, and no fix was tried; the exempt 16 KiB of each link probably exceed such a path.
`TestNormalPayloadsCrossAWANOfOneMegabitAtHalfItsRate` is an expected failure.

**Cost.** The first round trip of a burst prefetches 32 payloads. A large `normal` payload to another site begins with a slow start.

**Tests.** `TestBurstAboveTheLinkRateDrainsAtThatRate`, `TestLargeNormalPayloadsCrossASlowWANAtItsRate`.
