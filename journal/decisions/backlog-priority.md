# A backlog beside patches

## Problem

In `return-in-overload.yaml`, healthy robots waited 27 s for live messages. A live message follows its sender's backlog, and that
backlog got the same share of the radio as each of 120 patches: about 50 KB/s. The busiest zone's live traffic is about 75 KB/s.
So the backlog grew until the patches ended.

The backlog's class was only part of the cause. Classes order the data of one link, and this competition is between links.

## Attempts

Longest healthy delay in the simulator, in seconds, on four seeds. The limit is 2.

| Design | Result | Kept |
|---|---|---|
| A backlog's window tolerates 4 ms more queue, and patches whose window is one datagram share 4 Mbit/s per relay | 2.7 to 18.2 | yes |
| The same with 8 ms | 1.5 to 10.0 | no |
| With 12 ms; and without the shared rate | 1.3 to 4.1; 1.3 to 6.1 | no |
| 4 ms on top of the queue delay that the relay's patches see | 1.3 to 1.7 (12 seeds), but the closure p99 of `mass-return.yaml` rose from 94 and 98 to 145 and 126 ms | no |
| The same, and each sample of a backlog reduces that delay by 1/16 | 1.3 to 3.5; `mass-return.yaml` 97 and 104 ms | no |
| **By 1/128** | 1.3 to 1.7 | yes |

- Wrong guess: that every window was at its minimum. They held three datagrams. The queue stood at about 20 ms, because live bursts
  look like jitter and raise each window's target. A fixed margin is lost in that variation, so the margin must count from the observed queue.
- Not built: leaving a backlog in the `normal` class. That class has no delay window, and 1,900 returning devices would fill the radio in front of closures.

With the [deadline scheduler](deadlines.md), seeds 1 to 20 give 0.65 to 1.58 s, and one run on real processes 0.65 s. The price is
this scenario's closure p99: 93 ms before, about 101 with this change, and 104 to 114 with both. `mass-return.yaml`, seed 2, has 100 ms against 98.

## A closure behind a patch

`closure-behind-patch.yaml` still misses its 4,400 ms. At 2% loss the limit is the robot's buffer, not its link. A lost packet
may only be late, so it holds credit for its lifetime of 1 s ([credit](credit.md)). A rate r needs r × 29 ms in flight and r × 2% × 1 s
for lost packets, out of about 55 KB. By that estimate r is 1.12 MB/s, and the patch takes 4.0 s, plus 0.3 s for acceptance and slow start.
The closure then waits for the slowest of 12 robots.

| Design, on seeds 24 and 1 to 3 | Closure p99, ms | Longest patch, ms |
|---|---|---|
| Present | 4,434 to 4,716 | 4,833 to 5,257 |
| Promote a patch from its start if its sender has sent closures | Unchanged | 4,833 to 4,926 |
| Promoted data doubles its window in slow start | Unchanged | Unchanged |
| Promoted data may use half of the reserve for closures | 4,383 to 4,804 | 4,776 to 5,137 |
| All three, with the whole reserve | 4,218 to 4,643 | 4,632 to 4,912 |

None is kept. The last gains 0.1 s, and leaves no room for the closures of other senders.
