# Wake-ups, syncs and the gateway's loop

## Problem

The first complete build passed `site.yaml` in the simulator with a closure p99 of 100 ms, and needed about 1 ms of CPU
per delivery on real processes: 80 times the estimated floor. A profile showed no hot spot in the protocol. A robot had
262 context switches per second at about 60 us each, with cold caches, and the ledger leader's loop was busy 80% of the time.

Measured limits on these virtual machines:

| Operation | Cost |
|---|---|
| Waking an idle process and letting it sleep again | 50 to 80 us |
| 12 KiB write and fdatasync into zeroed space, 625 writers | 120 to 160 us of CPU, 3 block writes, p50 0.6 ms up to 18,000/s |
| The same with `O_DIRECT` | 121 to 159 us: no gain |
| The same with `O_DIRECT` and `O_DSYNC` | 103 to 181 us: no clear gain |

So a lone delivery (datagram, sync completion, emulated flash, acknowledgement) cannot cost much less than 350 us here, and
only batching gets near the floor. The client keeps one publish in flight per sender, so every millisecond of commit
latency also limits a sender's rate: `peer-saturation.yaml` needs an acceptance under 6.7 ms on a disk and processors that
it shares with 625 devices.

## Attempts

Single runs on 8-core machines, where 633 nodes are CPU-bound: read them as directions, not as figures. Each pair ran on one
machine. "Site" is 20 s or 14 s of `site.yaml`, "saturation" is 12 s of `peer-saturation.yaml`. The repeated comparison is in `baseline.md`.

| Change | Before | After | Kept |
|---|---|---|---|
| Scan only the claimed range of a ledger block (was 11% of gateway CPU) | site 178 CPU-s | 163 | yes |
| HTTP/2 pings instead of four heartbeats a second on each of 2,500 open streams | site 163 | 152 | yes |
| No separate acknowledgement for a leaf's receipts | site 134; saturation 4,140 deliveries per CPU-s | 130; 4,980 | yes |
| A leaf leaves datagrams in its socket for 4 ms in a burst, and until its sync ends | site 130; saturation 4,980 | 127; 5,480 | yes |
| Lab devices at niceness 10 | site 127, acceptance p50 672 ms | 123, 255 ms | no: devices would starve beside any other program |
| Gateways sync on their own thread, not on the kernel's shared AIO workers | saturation: publish p50 25 ms (another machine) | 14 ms | yes |
| Lab gateways at niceness -20 | saturation: commit p50 14 ms | 4.9 ms | yes; the brokers in `bench/` need the same |
| I/O scheduler `none` | saturation 3,260 (mq-deadline) | 3,240 | no gain |
| The emulator delivers a gateway's held datagrams on another goroutine | site 105 CPU-s | 116 | yes, see below |
| Burst interval grows while devices confirm late | saturation 29,700 block writes/s | 11,800 | yes, after a fix |

The extra goroutine costs CPU and gains nothing on a saturated machine. It is kept because a loopback send runs the
receiver's stack and wake-up, which was 30% of the leader's loop and is not a real gateway's work. Its own gain on an idle
machine was not isolated. Three more changes went in together, also without separate figures: no emulator tick between relays, the
first segment created at start, and at most 512 KiB per sync with staggered segment sizes.

On a quiet 32-core machine, 14 s of `site.yaml` (three runs each, not alternated) had a closure p99 of 345, 361 and 369 ms at
`baseline`, and 148, 208 and 392 ms with all but the last of these changes. The p99 of so short a run is set by its first second, which has a patch.

## Wrong guesses

- **The disk is the bottleneck.** A probe process synced in 1 ms (p50) while the ledger needed 20 ms per commit. The leader was
  waiting for a processor, behind the devices that it had just woken.
- **Lateness of receipts is a clean congestion signal.** The first version timed the receipt from the end of a burst. A longer
  interval makes larger bursts, which take longer to transmit, so the interval ran to its maximum on an idle network
  (broadcast p50 500 ms). It now subtracts the transmission time, and is capped at 300 ms because it adds to a failover.

## What is left

- The leader serves as many devices as any other gateway. Moving them off would about halve its loop's load.
- An idle leaf still wakes about 8 times a second for polls and their answers.
- The inbox reads each small message back from its log, and parses it again, for the application: 7% of a leaf's CPU.
- Closure p99 is set by the seconds in which a patch is staged on the gateways.
