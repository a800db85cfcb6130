# Storage: the log, payloads and the inbox

## Problem

Every delivery needs one write and one sync, and in the lab 633 processes share one disk. They must start within 10 s and
fit 8 GiB. A receipt must stay true through power loss, a killed process, a full disk and a flipped bit.

## How to write and sync

48 processes each made 300 writes of 1,200 B with a sync after each: ext4 on a virtio disk, Linux 7.3, 32 vCPUs. The modes
ran in turn, three times. "Paced" sleeps 3 to 7 ms between writes; its CPU figure includes the sleep, which alone cost 182,
124 and 141 us. Other builds ran on the machine, so small differences mean nothing.

| Mode | Saturated: syncs/s | Saturated: CPU, us | Paced: CPU, us |
|---|---|---|---|
| Append | 17,211 / 17,104 / 18,012 | 341 / 307 / 303 | 480 / 366 / 416 |
| `fallocate` | 20,283 / 20,124 / 19,042 | 302 / 295 / 322 | 448 / 368 / 414 |
| Zero-filled with one write | 26,855 / 26,866 / 24,690 | 326 / 303 / 294 | 443 / 385 / 409 |
| Zero-filled in 4 KiB writes | 25,440 / 25,989 / 28,598 | 299 / 251 / 246 | 417 / 367 / 377 |
| Zero-filled, `O_DIRECT` and `fdatasync` | 33,706 / 29,436 / 36,750 | 337 / 361 / 312 | 422 / 428 / 444 |
| Zero-filled, `O_DIRECT` with `O_DSYNC` | 27,593 / 27,553 / 32,054 | 249 / 293 / 225 | 340 / 371 / 397 |

Zero filling gives about 50% more syncs per second than appending, and `fallocate` only 13%. I expected direct I/O to be
much cheaper in CPU; it is within the noise of 4 KiB zero filling, and it would need aligned buffers and would take reads
out of the page cache. Filling in 4 KiB writes used less CPU than one large write in all six pairs. My guess is that the
large write creates large folios; I did not confirm it. The cost of the Go runtime around the system calls is a separate
subject, in `runtime.md`.

Choice: buffered writes into space that was zero-filled in 4 KiB writes (later 32 KiB: [leaf-cpu.md](leaf-cpu.md)). The fill is lazy, 256 KiB after a small write that
extends the file. A start then writes nothing, and bulk data, which needs few syncs, is not written twice.

Recycling segments would also avoid the fill. I rejected it without measuring: old content in a torn sector looks like
corruption, whereas zeros identify it.

## Torn tail or corruption

- "Valid records follow, so it is corruption" is wrong: a disk may persist the sectors of one batch in any order.
- A commit marker after each sync is exact, but adds a write to every delivery.
- Chosen: each frame names the length that was durable before it, which is exact for all but the last batch. There, a lost
  sector reads as zeros and a flipped bit does not. A seal at rotation and at shutdown covers the last batch of old segments.

A plain `fsync` at start is not enough for data that a killed process left behind: after a failed `fsync`, Linux keeps the
pages readable and marks them clean. `Open` therefore writes the last batch again. If that fails too, it queues the batch
like any failed write, so a node starts on a full disk and claims only what is proven.

## The inbox

- Messages are written on arrival, even out of order. Holding them until their turn would take up to 4 MiB per sender.
- The resolved position is derived from the `Previous` links and never stored. A stored watermark would skip a damaged
  record silently.
- Gaps are written when they resolve, not when they arrive. Trimming a wide gap around complete messages then needs no rewrite.
- One checkpoint holds the cursor, the state and the old claims. Its size grows with the number of senders; a record per
  sender would scale better, but the cursor and the state have to be atomic.
- The first version kept payloads in memory while their decoder ran, and charged them to the write buffer. One sender with
  a stuck decoder would have stalled all others. Now 8 decoders run per sender, and the other payloads wait on the disk.
- A fixed backlog limit of 32,768 measured 4.8 MB of live heap (148 B per message), too much for a robot with 12 MiB and too
  little for a gateway that commits once a second. It now follows the advertised rate. Reopening that backlog took 106 ms.
- Offer, sync, receipt and `Next` together make 11 allocations for a 1 KiB message with a sync of its own
  (`BenchmarkDeliverAndCommit`).

## Tests

The crash tests passed 1,500 seeds for the log and 2,000 for the inbox once; the repository runs 20 and 12. To see that they
can fail, I injected eight defects, such as no directory sync and a claim before the sync. They caught seven. The eighth,
rewriting a failed batch in the same file, loses nothing in this crash model; a test of its own forbids it.

The inbox's crash test first took 597 s under the race detector on two cores. It reopened a copy of the disk before each of
the 64 zero writes of every fill. With 8 KiB segments, smaller payloads and half the seeds the package takes 7 s, and the
test now crosses segment boundaries.
