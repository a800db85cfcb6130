# Closures that require every device

## Problem

`peer-patch.yaml` sends 20 closures/s to 625 devices that share one disk, while 375 of them write a patch. Our closure p99 was 1,652 ms against
the peers' 239. The publish itself was the queue: the ledger's sync waited 80 to 110 ms behind the devices', so the one sender managed 12 publishes/s.
The peers' brokers do not sync before they forward.

## The limit

A program that only wrote and synced 625 files at once, on the 32-core machine, needed:

| Writes | Time for all, p50 |
|---|---|
| 4 KiB into zeroed space | 29 to 33 ms; 21 ms with `O_DIRECT` |
| 375 of them 32 KiB, overwriting | 33 to 38 ms; 27 ms with `O_DIRECT` |
| 375 of them 32 KiB, appending | 38 to 44 ms |
| 4 KiB, and the patch in 256 KiB pieces to a second file | 36 to 40 ms |

One sync per closure and device thus needs 70 to 90% of the disk, before segment creation, deletion and the application's reads.

## Attempts

| Change | Closure p99, ms | Kept |
|---|---|---|
| Bulk at half rate ([bulk-pacing.md](bulk-pacing.md)), with pinned gateways | 801, and 1,488 with two Go processors | yes |
| No zero fill after a large write, and real-time I/O priority for gateways | 2,158 and 2,459 | only the priority; it showed no gain |
| **A relay groups closures into phases of 80 or 120 ms once a quarter of the devices is late at the next one** | 249 and 310 | yes |
| That, with 4 MiB segments | 271 and 276 | no |
| A device that pauses after a slow sync | Not built: on a robot's own flash it would only add delay | no |
| `O_DIRECT` | Not built: it needs aligned writes and asynchronous reads throughout the store | no |

Grouping applies only to closures that require at least 32 devices of one relay, and only while they confirm late.
