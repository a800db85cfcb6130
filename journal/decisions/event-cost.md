# The cost of each event

## Problem

`peer-saturation.yaml` had to reach 42,000 deliveries per CPU-second, or 24 us each, with a p99 that allows bursts of 12 messages. It took 69 us.
The gateways of `site.yaml` had to fall to a quarter of their CPU time. This entry is about the cost of an event; [leaf-cpu.md](leaf-cpu.md) has the earlier attempts.

## Method

Consecutive runs on an 8-core virtual machine differed by up to 20%. Two binaries therefore ran **at the same time**: as two fleets of 3 gateways and 156 to 175
devices for 12 s, or in one fleet with every second device on the other binary. Unaffected nodes then agree within 3%. A cell has one figure for each such run.

## The limit

A throwaway program did only what no design can omit, with this repository's `udp` and `aio` packages. Each of 313 processes got 12 datagrams every 80 ms,
and decrypted, hashed, checksummed, wrote, synced and confirmed them. It then hashed and logged them, as the lab's application does. Its four senders had no ledger, HTTP server,
loss recovery or emulator.

| Microseconds per delivery | Device | Sender or gateway | Per CPU-second |
|---|---|---|---|
| That program, four runs | 12.7 to 13.7 | 4.1 to 4.7 | about 57,000 |
| Without the application | 11.1 | 4.5 | |
| Without the sync, so with one wake-up | 10.7, 11.6 | 4.5, 4.7 | |
| With one `io_submit` for an `O_DIRECT` write and its sync | 16.0, 15.6 | 4.9, 5.0 | |
| With a blocking `fdatasync`, so that the process is charged for it | 21.4, 21.0 | 4.3, 4.5 | 39,000 |
| Kernwick on the same machine, with the same fleet | 30 | 32 | 16,200 |

The target leaves 6.5 us for the protocol, the ledger, the API and the emulator. The gateways' work for each publish takes more than twice that.

## Where the time goes

Shares of whole-machine profiles, scaled to the last row.

| Device | us | Gateway | us |
|---|---|---|---|
| The lab's application | 3.6 | Ledger, replication and receipts | 7.4 |
| Handing messages to it | 1.4 | HTTP | 4.8 |
| Go's scheduler, `epoll_wait`, context switches | 3.6 | `sendmmsg`, with the receiver's stack and wake-up | 6.0 |
| Write, sync and segment files | 5.0 | Building offers and packets | 3.4 |
| Reading the socket, timers and the clock | 3.7 | Encryption | 1.3 |
| Decryption, digest and checksum | 2.4 | Scheduler and monitor thread | 2.4 |
| Link, inbox and engine | 6.9 | Reading the socket and acknowledgements | 2.5 |
| Sending the receipt | 2.3 | Log writes, stack growth and the rest | 2.1 |
| Emulator and the rest | 1.1 | Emulator | 2.1 |

Kernel workers spend another 12 us on the syncs, which no process is charged for. A site at 95,000 deliveries/s thus needs 7 cores.

## Attempts

| Change | Saturation | Site traffic | Kept |
|---|---|---|---|
| A gateway has one Go processor until it needs four, and raw calls on HTTP connections | gateways -23% | gateways -21% | yes |
| Of that, the raw calls, which let the monitor thread sleep | | gateways -4.5% | yes |
| A burst of up to 16 KiB stays quiet beyond half the window | robots -21, -21%; gateways -5, -4% | | yes |
| The same for any burst that fits the window | robots -15% | | no: at 800 messages/s, p50 rose from 164 to 702 ms |
| A busy relay reads quiet datagrams when it next wakes | gateways -1.6%, with 15% fewer wake-ups | gateways -1.4% | yes, though the time is within the noise |
| Raw writes to the page cache on gateways | | gateways -5.4% | no: a stalled disk would stop the whole process |
| HTTP handlers leave `Advance` to the receiver | 0% | 0% | no |
| Huge pages for a gateway's heap | 0% | -2% | no |
| Huge pages for a device's heap | 0% | 0% | no |
| A finished job leaves `Advance` to a leaf's receiver | +2% | robots +3% | no |
| No read delay during a sync | +2% | robots +6% | no |
| Half as many requests for an acknowledgement, each of which splits a GSO message | robots -3% | | no |
| CRC-32C in pieces that need no tables | 0% | 0% | no |
| **Second design:** the leaf's receiver writes and waits for the sync itself | devices -2 to -4% | | no: it stops every goroutine for the sync |
| That, and it waits in `epoll_wait` without Go's scheduler | 0% | | no |

Package `parallelism` restores four processors above a load of 0.7, for a large upload or listing, and before a collection of a large heap. Beside patches and 64 MiB uploads,
closure p99 was 0.66 to 1.09 of that with four throughout. On a full machine, gateways that sync through `io_submit` accepted in 23 to 31 ms (p50), and with a blocking call in 31 to 44 ms.

Lab leaves used to skip the wake-up at the end of their real sync, through a switch in package `aio`. They now take the path of real leaves. That costs robots 9% and scanners 4% on
`site.yaml`, which is more than a real device pays: the emulated disk adds a wake-up of its own.

## Result

Both targets are missed. Commits `77f2f04` and `58fb6c7` ran alternately on an idle 32-core machine, without violations. The second also has the same day's changes to the ledger and to bursts.

| | `77f2f04` | `58fb6c7` |
|---|---|---|
| `peer-saturation.yaml`, deliveries per CPU-second | 13,750; 15,804; 15,465 | 19,376; 19,721; 18,916 |
| Its p50 / p99, ms | 160 / 358, 131 / 306, 120 / 327 | 191 / 260, 192 / 276, 199 / 287 |
| 20 s of `site.yaml`, gateways' CPU seconds | 76, 68, 68 | 52, 52, 54 |
| Devices' CPU seconds | 47, 39, 39 | 51, 51, 53 |

## Wrong guesses

- **Goroutines and the scheduler are a leaf's overhead.** They show as 15% in a profile, and removing them gained nothing. The probable reason is that the first code after a wake-up pays for cold caches, whatever it is.
- **Huge pages save 16 to 20%.** Consecutive runs said so, and simultaneous ones did not.
- **Idle time measures a machine's load.** Beside 313 processes that used `io_submit`, `/proc/stat` showed a quarter of their own CPU time. The lab takes the largest of that, the
  scheduler's sum and its processes' sum. A profile of the whole machine gave about 45 s where the lab reported 48.8.
