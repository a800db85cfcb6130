# A leader behind a throttle with a short queue stays leader

A model tester of the relays found it on real processes. The sender's leader was throttled to 1 Mbit/s with a queue of 20 ms, under 40 messages/s.
Healthy robots of another site got normal messages 3.9 to 10 s late, and safety messages up to 2.2 s. With a queue of 200 ms it was 0.7 s.
Release 0865a17 has it too. It is **open**. No answer was wrong.

## Cause

A leader hands over when all its round trips are at least 20 ms late (`health.LocalCongestion`). Loss is no evidence for it,
so it misses a throttle that drops datagrams without delaying them.

Added latency in the simulator, with 40 messages/s of 1 KiB for 15 s and no queue:

| Limit in kB/s | Added latency | Leader replaced |
|---|---|---|
| 40 to 110 | 0.7 to 1.6 s | Yes |
| 125 | 2.9 s | Yes |
| 150 | 4.4 s | Yes |
| 175 | 8.9 s | No |

## Fix

None was attempted, for lack of time. A leader could hand over when it loses packets to both other voters for a time.
That needs a guard against loss in the whole site, where each successor would hand over again, and quick elections make positions lapse.

## Tests

`TestThrottledLeaderWithoutAQueueAddsAtMostTwoSeconds` is an expected failure, and shows the bug at three of its four rates.
`TestThrottledLeaderWithAQueueAddsAtMostTwoSecondsForAnotherSite` is its control.
