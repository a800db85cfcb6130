# A burst above the WAN's rate stopped the transfers

A model tester of the relays found it on real processes, without any fault: 519 of 8,006 messages arrived within a retention of twice the time that the WAN needed.

**Cause.** A relay started a pull for every live record. A pull that only waited for its turn counted as stalled after 1 s and moved to the next source,
so the link carried cancelled transfers, to all three gateways.

**Fix.** Payloads that nobody has asked for wait in one queue for each feed and class, with 32 slots. For small payloads the limit follows the rate of completions.
A request of a device or a relay bypasses the queue. A pull is not stalled while its source serves an earlier pull of the same feed and class.
Those are finite, so a pull that the source cannot serve still moves.

**A gap in that fix.** A second model tester sent four `normal` messages of 4 MB over a WAN of 5 Mbit/s. None arrived in 102 s: that class had no congestion control,
and the WAN dropped over 90% of its packets. Between sites it now uses the delay window beyond 16 KiB in flight. The four take 28 s, of which the WAN needs 26 s.

**The collapse at 1 Mbit/s.** A third model tester still saw it there, and half the rate at 2 Mbit/s. Traces showed four causes.

| Cause | Fix |
|---|---|
| The exempt 16 KiB of one link are 130 ms of such a WAN | Each round trip with over 25 ms of queue cuts the exemption by a quarter |
| A small window took its own queue for a longer route, and restarted at 16 datagrams | [Route probes](relays3-4-longer-route.md) |
| A source gives each pull a block in turn. One cycle took over 1 s, so pulls counted as stalled | A pull waits while its flow advances, for up to two blocks for each active pull |
| The WAN's queue made each source look throttled. Every move sent a block twice and started another window | Once a pull finds a second remote source throttled, leaving one takes 300 ms more delay, until 10 s pass without a queue |

With only the first three fixes, a simulated transfer at 1 Mbit/s still took 1.9 times the WAN's time. With all four it takes 1.1 to 1.2 times, and 1.4 to 1.5 times at 500 Kbit/s.

| The tester's script on real processes, one run each | Last arrival | The WAN needs |
|---|---|---|
| 6 × 500 KB at 1 Mbit/s, queue of 100 ms | 26 s | 24 s |
| The same with a queue of 30 ms | 29 s | 24 s |
| 4 × 2 MB at 2 Mbit/s | 36 s | 32 s |

**Cost.** The first round trip of a burst prefetches 32 payloads. A large `normal` payload to another site begins with a slow start.
On a WAN that is itself the bottleneck, a pull leaves a throttled gateway only from 330 ms of delay on.

**Tests.** `TestBurstAboveTheLinkRateDrainsAtThatRate`, `TestLargeNormalPayloadsCrossASlowWANAtItsRate`, `TestNormalPayloadsCrossAWANOfOneMegabitAtHalfItsRate`,
`TestPullsOverASlowWANStayWithTheirSource`.
