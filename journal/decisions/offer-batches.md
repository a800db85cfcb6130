# Offer batches, and the margin of two saturated sites

## Problem

`saturation-two-sites.yaml` [passed one of three new seeds](../measurements/saturation.md#results). The checker counts a device as healthy for each message that is published 2 s or more after its return,
and that message follows its sender's backlog. So 2,550 messages must be confirmed within 4 s of the return, and 3,300 after the 20 s of `kestrel-saturation.yaml`. No order of delivery avoids that: P4 needs every
earlier message of each of the six senders.

The target is reachable. A robot grants 1.227 MB/s, and not the 1.07 that the earlier entry used. With payloads and full datagrams alone, the two backlogs need 2.2 and 2.9 s. At 1,225 bytes a message they needed 2.5 and 3.3 s.

A trace of real links showed 0.85 to 0.95 MB/s. The first 400 ms carried little, because the first offers went as stream data and each payload then waited for its Want. Later the link stood still
whenever a sync or a lost offer held up the 64 unresolved offers of a sender.

## Options

| Option | Why not |
|---|---|
| Let a stream run more than a window ahead of a hole | The smallest change, but those bytes count against the buffer (P3) |
| One whole offer in each chunk | 1,175 bytes a message, and only for payloads that fit a datagram |
| A Want for a range of messages | It keeps the round trip, and the relay must rebuild the same bytes after an expiry |
| **Batches that the relay pushes as chunks** | 1,085 bytes a message |

A batch has up to 16 KiB of consecutive messages of one sender, with 3 bytes in place of each repeated header, and one digest of their digests. A lost packet delays only its own batch.
The device stores one record for a message instead of two, and 256 offers of a sender may be unresolved instead of 64. The batches that wait for a lost packet are in memory, like the unsynced chunks of a transfer.

A device that has just started gets no batches, because it may [skip what its application has committed](catch-up.md#committed-messages-go-last). Released robots and C leaves fetch a backlog as before.
A closure [promotes the batch that the link already holds](../reviews/batches-and-failover.md).

## Results

Simulated, 10 robots that return after 20 s: the longest healthy delay fell from 1,706 ms (one seed) to 1,463, 1,486 and 1,493 ms. The link carries its full rate from 200 ms after the return.

The rest was measured on a separate machine of 32 AMD EPYC cores. "Wait" is the time for which its processors waited for the host during a run, in seconds.
The first series has a probe, 27 s of load and 4 s of drain, and two seeds. A run marked "unconfirmed" ended with deliveries pending or with violations, and its delay was not recorded.

| Variant | Last robot has its backlog, s after the start; the return is at 19.8 | Longest healthy delay, ms | Wait |
|---|---|---|---|
| No batches | 28.7; 23.6 | Unconfirmed; 1,927 | 164; 1 |
| Batches | 22.9; 23.5 | 1,346; 1,999 | 60; 13 |
| Batches, and recycled segments | 27.0; 22.8 | Unconfirmed, both | 200; 5 |
| Batches, and recycled, preallocated segments | 22.7; 23.2 | 1,146; 1,604 | 3; 3 |

What then remained were stalls of the shared disk of 400 to 900 ms, at 22,000 to 30,000 requests a second. Each sync costs about four of them.
The relays lengthened their holds only after such a stall. From 100 broadcasts a second the hold is now at least 420 ms, which replaces the slower decay of the backoff. A normal broadcast is that much later at such a load.

The commits `33bda431` and `4ea1f624` were rebased, and were not kept.

| The unchanged file, seeds 5201 to 5203 | Batches (`33bda431`, before a rebase) | Also the minimum hold (`4ea1f624`, landed as `7a6ca8a7`) |
|---|---|---|
| Longest healthy delay, ms | **16,647**; 1,918; 1,678 | 1,289; 1,314; **5,217** |
| Wait | 391; 31; 2 | 33; 15; 104 |
| Disk requests a second | 17,600; 22,500; 24,900 | 16,700; 16,600; 16,500 |
| Longest sync of the passing runs, ms | 272; 195 | 83; 76 |

**Both misses are runs in which the host withheld the processors.** That is [the full machine](../bugs/full-machine.md).

**A backlog of closures.** With 38,000 processes and four times the closures, the slowest 1% [waited a second in the relay](../measurements/where-the-time-goes.md#what-stands-in-the-way) after robots had returned.
The simulator repeats that with 12 robots, 150 closures a second, and a pause or throttle of 18 s. A closure follows the 3,000 earlier ones of its senders, which need 2.65 s of the link, so it takes at least 0.65 s.
On two seeds, batches cut the longest closure from 1,310 and 1,253 ms to 1,010 and 1,060 ms, and p99 from 1,004 and 1,043 ms to 704 and 776 ms. The later commit also has the day's other changes.
Only zone state avoids that wait, because it supersedes its history.

## What failed

**Recycling segments.** Deleted segments cause about 1,000 discards a second. The inbox instead erased a dead segment with `FALLOC_FL_ZERO_RANGE` and wrote to it again. A test of 1,250 plain writers
suggested a gain (sync p99 of 73 against 4 ms), but its repetition on the shared machine showed the opposite. In the fleet the median sync rose from 10 ms to 50 to 460 ms, and up to 900 discards a second remained.
The probable cause is that appended files are fragmented, and then need an extent block. With preallocation it worked, at 15% more disk requests and with a stall of 887 ms in one of two runs. It was dropped.

## What stands in the way

- A robot's window of 43.5 KB carries its rate only while round trips stay below about 32 ms. Real processes had 29 to 33 ms, and reached 1.0 to 1.15 MB/s. P3 fixes the window.
- For about 1.4 s after a return, the robot's closed links keep 4 to 7 KB of that window.
- Senders take equal turns, so the one with the longest backlog ends about 5% later than it could.
