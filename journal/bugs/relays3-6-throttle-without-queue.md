# A leader behind a throttle with a short queue stayed leader

A model tester of the relays found it on real processes. The sender's leader was throttled to 1 Mbit/s with a queue of 20 ms, under 40 messages/s.
Healthy robots of another site got normal messages 3.9 to 10 s late, and safety messages up to 2.2 s. With a queue of 200 ms it was 0.7 s.
Release 0865a17 has it too. No answer was wrong.

## Cause

A leader hands over when all its round trips are at least 20 ms late (`health.LocalCongestion`). Loss was no evidence for it,
so it missed a throttle that drops datagrams without delaying them.

Added latency in the simulator, with 40 messages/s of 1 KiB for 15 s and no queue:

| Limit in kB/s | Added latency | Leader replaced |
|---|---|---|
| 40 to 110 | 0.7 to 1.6 s | Yes |
| 125 | 2.9 s | Yes |
| 150 | 4.4 s | Yes |
| 175 | 8.9 s | No |

## Fix

Twice a second, a gateway counts the packets that each link has lost. A leader hands over if, twice in a row, it has lost one in 8 toward two gateways,
unless its other links lose under one in 16, or only the WAN, which all gateways of the site share, loses them. Packets that were only late do not count.
With limits of 50 to 300 kB/s and three seeds, the added latency is now at most 1.2 s.
One interval gave 0.83 s, but three healthy leaders then resigned in a random simulation (seed 7100593), which missed P5.

**Cost.** If a whole site loses that much, each voter hands over once. The penalty then keeps the last one leading for 10 s, and doubles up to 160 s.

## Tests

`TestThrottledLeaderWithoutAQueueAddsAtMostTwoSeconds` failed at three of its four rates. `TestOnlyLossOnTheOwnLinkIsLocal` has the cases that must not count.
