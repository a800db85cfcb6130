# A failed relay's window: a flight limit

## The problem

`lossy-failover.yaml` missed P5 with 6 of the seeds 9401 to 9424. Every late message was a map of 20 to 300 KB. Packet traces of four show where the time goes, on a link of 610 KB/s:

| After the failure | The successor's window | Its rate |
|---|---|---|
| Until 0.2 to 0.35 s | The robot has not moved yet | 0 |
| Until 0.9 s | 3.5 KB | 60 to 70 KB/s, all of it closures |
| Until 1.4 s | 8 to 10 KB | 150 to 200 KB/s |

The link idles while the robot's buffer is reserved for a dead relay: 43.5 KB of window and 13 KB of reorder allowance. That relay had at most 27 KB in flight.
Two failures 2 s apart cost over 3 s of the link.

## The design

A sender reuses the credit of a lost packet only after an acknowledgement, and each one after a revocation carries the smaller grant. So the network can hold only the packets that
the leaf has found missing, which it counts, and those beyond the highest that has arrived. A grant now bounds the latter by a *flight limit* of 4/3 round trips of its rate, plus 4,000 bytes.
At a revocation the leaf keeps that limit, 1 KB for packets without data, its gaps and the stream data behind holes. The rest goes to the successor at once.
Three flight limits at the granted rate are at least four round trips, so that time replaces the 400 ms of the full window's lease.

The limit is an extension. A leaf without it, and one whose rate and round trip need the whole window (10 Mbit/s at 25 ms), is handled as before.

## Results

Simulated, seeds 9401 to 9424, with the checker's limit lowered to see the margin. The rows from the fourth on are cumulative.

| Variant | Runs that add over 1.4 s | 1.7 s | 2 s |
|---|---|---|---|
| Before | | | 6 |
| A limit of 4/3 round trips | | | 8 |
| No limit; a late packet leaves its gap | 23 | 14 | 5 |
| Both | 14 | 5 | 3 |
| 4,000 bytes more; the shorter lease; patches are late for 1.4 s after an Attach | 9 | 4 | 0 |
| An acknowledgement for each tenth of the limit; only patches from before the Attach are late | 4 | 2 | 0 |
| The successor's advance may reach the steady window | 5 | 2 | 0 |

Of the 50 unused seeds from 9951, two missed P5 without the last row, by 0.07 and 0.004 s. With it they add under 1.4 s and 1.7 s, but the table does not show its gain. None of the 50 unused seeds from 10101 missed it with all rows.
`lossy-relay-failure.yaml` passes with seeds 1 to 8. `lossier-relay-failure.yaml` misses with 6 of them instead of 8, by up to 1.8 s.

## What failed

- **The first version gained nothing.** The leaf counted every reordered packet as missing for 1 s, even after it had arrived. With 10 ms of jitter, those gaps took all that the limit had freed.
- **A tight limit costs more than it frees.** Without the 4,000 bytes a transfer had 460 to 530 KB/s instead of 590, and a long backlog fell behind without any fault. The more frequent acknowledgements took it from 92% to over 97% of the unlimited rate.
- **The test with late packets** does not notice a sender that ignores the limit, because the handshake reserve and the standby's share absorb the excess. It does notice a leaf that keeps half of the limit. Two direct tests assert the sender's limit and the leaf's account.

## What stands in the way

- The successor has 15 to 20 KB, and so about half of the link, for 1.15 s. The flight itself can be in the network for that long.
- A second failure within that time leaves 10 KB.
- A backlog of `normal` messages has no delay window. Its queue lengthens the round trip until the grant has no limit.
- K37 is unchanged: all 8 seeds of `lossy-patch.yaml` miss, by 0.1 to 0.6 s. Lost packets fill the buffer there without a failover.

## A restart after a large grant

A start waited until 3 s after the previous run's last large grant, plus the 0.5 s that each record covers in advance. But the full window has left the network after 1.4 s,
and what remains fits the spare shares. The record now states which of the two applies, and covers 0.3 s.

One run each on real processes and a shared machine, with 12 robots that receive 400 KiB a second, a quarter of which lose power for 0.5 s every 6 s:

| | Longest healthy closure | Longest healthy patch | Violations |
|---|---|---|---|
| `505b35e0` | 1,424 ms | 4.6 s | 5 |
| With the shorter wait | 106 ms | 1.6 s | 0 |

A busy robot still starts up to 1.7 s after it lost power, and 0.2.0, which could exceed its buffer, started at once. Two starts stay 3 s apart.

## Changed checks

| Changed | What covers its fault now |
|---|---|
| `TestStartWaitsForTheLargeGrantOfATransfer` expected 2 to 3 s | It expects 1.4 s. `TestOnlyABusyLeafLeavesNoRoomForARestart` asserts both delays. |
| Two tests of `credit` pass packet numbers to `RecordGap` | Their assertions are unchanged |
