# A device's turn, and idle senders

## Problem

`peer-saturation.yaml` should give 35,000 deliveries per CPU-second, or 29 us each for device and gateway. A device alone took 33 to 42 us, against [a floor of 13](event-cost.md#the-limit).
A model review counted 3 times the wake-ups and 10 times the system calls that it needs. A message also cost a device ten times as much once it had seen 3,000 senders.

## Where the time goes

A robot at saturation was traced with `strace` and profiled with `perf`, on a shared machine. It gets 13 bursts a second of about 11 messages.

- **Wake-ups are at their floor:** about 30 a second, which is two for each burst, and the polls. On `site.yaml` the emulated disk adds a third, which a real device does not have.
- A burst made 31 system calls, and now makes 23: 6 reads of two sockets, 4 `epoll_wait`, 4 for the timer and the read delay, 2 for the clock, and one each to read after the delay, write, submit, reap, check the directory, send, and write the application's log.
- The device computes all the time that it is charged, and waits for nothing else. 41% is in the kernel.

| Share of a device | % | Of which no design can omit |
|---|---|---|
| Context switches, Go's scheduler | 17 | 10, the switch itself |
| Link and inbox, for each datagram | 17 | 6: decryption, digest, checksum |
| Write and sync | 15 | 12 |
| The lab's application, and handing messages to it | 11 and 6 | The first is the lab's |
| Advancing the engine, and confirming | 11 | |
| Reading the socket, timers, the emulator | 8 | 3 |
| Sending the receipt, which on loopback wakes the gateway | 7 | 5 |

**Cold caches set the cost.** The same code took 5,150 to 6,040 us a second on a robot when the fleet ran nine copies of the binary, and 4,300 to 4,730 with one, whose text all processes share.
A repeated system call is warm, so a quarter of the calls was 3% of the time.

## Attempts

One fleet of 625 devices ran nine builds at once, each on every ninth device, on an idle 32-core machine. A cell has the change in CPU time against `cb562e90` in three runs.
Site traffic is `site.yaml` without faults, patches and skew. Under 2% is noise.

| Build | Saturation, robots | Scanners | Site, robots | Kept |
|---|---|---|---|---|
| `ea46e1b6`: one `CLOCK_BOOTTIME` call in a turn | +1.1, -0.4, -0.2% | -3.0, -0.3, -2.1% | -4.1, -3.7, -3.6% | yes |
| `68adbf52`: and no receiver's turn after a job's | -1.5, -2.9, -2.5% | -3.1, -3.7, -2.1% | -1.5, -1.9, -1.3% | yes |
| `77c676c6`: and no allocation in the check of the zones, fewer in a cursor | **-3.3, -6.6, -5.7%** | **-7.0, -4.2, -4.5%** | **-4.4, -5.1, -5.6%** | yes |
| That, with entries, records and messages allocated 32 at once | -4.0, -7.3, -4.6% | -5.7, -6.6, -7.5% | -7.9, -7.5, -8.7% | no: one message would retain 31 others |
| That, without the check of the data directory | -5.8, -8.7, -6.2% | -9.1, -6.2, -7.3% | -7.8, -7.3, -7.2% | no: P1 needs it |
| That, without a timer during a sync | -6.8, -8.8, -5.7% | -7.4, -6.6, -6.3% | -6.2, -8.3, -7.7% | no: a slow sync would withhold the acknowledgement |
| `cb562e90` with a commit for each entry, as the manual has it | +26.5, +22.2, +21.4% | +21.2, +19.5, +21.0% | +6.6, +6.2, +6.3% | |
| `77c676c6` with that: no turn for most commits | +17.0, +12.7, +14.7% | +13.5, +13.8, +14.0% | +4.8, +4.9, +4.4% | yes |

The second row is worse than the first on site traffic, for an unknown reason. Commits of one checkpoint later came to share their result, which was not timed.

| Further attempt | Result |
|---|---|
| A hold of 130 ms instead of 60, in separate runs | Scanners 3,690 to 3,880 us a second instead of 4,400 to 5,090. Robots 4,350 to 5,950 instead of 4,300 to 4,730: above 16 KiB their window needs an acknowledgement within the burst, so they wake as often. Gateways cost more, and p50 rose by 100 to 200 ms. |
| No read delay after quiet datagrams, on a shared machine | Robots -6.5% with that hold, -0.7% without, and +5.2% on site traffic |

## Result

**The target is missed.** `338df50d` and `937c4a9f` ran alternately. The second also has that day's changes to the gateways.

| `peer-saturation.yaml` | `338df50d` | `937c4a9f` |
|---|---|---|
| Deliveries per CPU-second | 14,801; 17,030; 16,459 | 16,032; 18,617; 19,339 |
| Devices, CPU seconds | 59.6, 45.9, 48.4 | 51.2, 43.7, 41.7 |
| Gateways | 35.4, 36.7, 37.0 | 36.5, 31.8, 31.0 |
| The emulator, in both | 3.9, 4.2, 4.3 | 4.3, 3.7, 3.6 |

The gateways now take 22 to 26 us of the 29, so devices at their floor would give at most 28,500. A device's remaining overhead has no part above a few percent.
Only longer bursts would spread it further, and a robot's 64 KiB window prevents them.

## Idle senders

| Cost that grew with the senders | Now |
|---|---|
| A commit converted and applied the whole cursor | It compares the cursor's tree with the last one, and skips the shared subtrees |
| A checkpoint encoded every sender, only to find it unchanged. Each `applied` receipt scanned them. | Both use a list of active senders |
| `kernwick receive` stored and committed its whole cursor for each batch | It commits the batch's senders, and stores those that differ from `.kernwick/state-base` |

CPU milliseconds for a message, at 10 messages a second, with the same two commits. The ranges cover three runs.

| | 1 sender, before | 3,000, before | 1 sender, after | 3,000, after |
|---|---|---|---|---|
| A node with `--discard` | 0.25 to 0.28 | 2.6 to 4.2 | 0.25 to 0.26 | 0.25 to 0.33 |
| The node of `receive` | 0.43 to 0.45 | 2.3 to 3.8 | 0.41 to 0.44 | 0.42 to 0.54 |
| `receive` itself | 0.85 to 1.16 | 1.9 to 3.3 | 0.75 to 1.16 | 1.2 to 1.9 |

The rest in the last row is not traced. Its directory then has 3,000 files, and its state still has the senders that changed since the base.
Below 16 KiB of senders a checkpoint still has them all: `BenchmarkCommittedMessage` took 13 us with 1, 3,000 or 30,000 senders, and 53 us with 100 long names, on a shared machine.
A program on the socket that sends its whole cursor pays for each sender in it.

## A lost wake-up

After a read delay, the receiver read its socket and then enabled its events. A datagram between the two raised none, and waited for the next datagram or timer, up to 580 ms on a device.
Nobody calls `epoll_wait` on the inner descriptor, so the socket stays in its ready list, and `EPOLL_CTL_MOD` wakes a poller only when it adds it there.
A throwaway test that sent in that window waited for its whole deadline in three of three runs. The receiver now listens first (`TestReceiveAfterSleepListensBeforeItReads`).

## Wrong guesses

- **Fewer system calls save their share of the time.** See above.
- **The review's threefold wake-ups can be removed.** They were counted on a contended machine, and on `site.yaml` include the emulated disk's.
