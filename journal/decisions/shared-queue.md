# A full radio is no slow path

## Problem

After [`66633e55`](awaited-redundancy.md), seed 24 of `return-in-overload.yaml` missed P5: an update took 2.15 s. That commit only shifted the timing. Seeds 101 to 115 had three misses before it, and one after it.

In the trace, a robot returns from its pause and gets 300 KB/s, then about 30 KB/s for 1.5 s, and then 750 KB/s. The returning robots and the patches had made the radio's queue longer than 40 ms.
The [limit of a slow path](door-latency.md) took that queue for the robot's own, and allowed one datagram in flight until it had fallen below 25 ms.

## Options

Each row is simulated, on seeds 23 to 25 and 101 to 118 unless it says otherwise. The last column is `zones-lookahead-faults.yaml` with `--tick 1ms`, on seeds 1, 3 and 4.

| Variant | Longest healthy delay: median, worst, ms | Clearance p50 beside throttled robots, ms |
|---|---|---|
| Before, on seeds 101 to 115 | 996, 2,328 | 82, 74, 77 |
| No limit at all | 568, 977 | [About 240](../reviews/retention-and-parity.md#late-patches) |
| Subtract the mean queue delay of the relay's patches | 624, 980 | Not run. A patch on a throttled path raises that mean, and would hide its own queue. |
| Subtract at most 25 ms of it | 595, 978 | 92, 79, 81 |
| The same, only while the link carries a backlog | 994, 2,157 | 84, 77, 77 |
| **Subtract 0 to 25 ms of it**, with seeds 119 to 125 too | 660, 1,265 | Not run again |

The chosen rule is the one that the delay window already has for backlogs. It costs 4 to 10 ms of clearance beside throttled robots, and P5 comes first.
That scenario's late patches remain: 3, 4 and 2 violations, against 4, 4 and 2.

## What failed

- Applying the rule only to backlogs did not help. I did not trace why.
- Without the lower bound, `TestPatchKeepsItsRateUnderPowerSave` took 398 s for a patch instead of 85 s. A hold adds a whole beacon interval to the base, so the mean can be negative.

## Remaining weakness

A model review noted that the mean changes only while bulk data is in flight. After the last patch it keeps its value, so a slow path can then have a queue of up to 50 ms instead of 25.
