# Holds that follow measured lateness

## Problem

0.4.0 held each `normal` message for [at least 420 ms](offer-batches.md#results) from 100 broadcasts a second, to spare the one disk of the lab's 1,266 processes. A broadcast of `peer-saturation.yaml` took 709 ms, where the brokers take 100.
The targets were a p50 of 100 ms and a p99 of 150 ms at no fewer deliveries per CPU-second, and then 35,000 of those. `saturation-two-sites.yaml` had to pass unchanged.

## Result

**The median is less than a quarter of what it was, and every target is missed.** An idle 32-core machine ran both commits alternately, with the unchanged files and the new seeds 8641 to 8643.
`fac88818` also has that hour's changes to admission, failover and the gateways.

| | `3eea4ecc`, fixed hold | `fac88818` |
|---|---|---|
| `peer-saturation.yaml`, p50, ms | 716, 708, 710 | **170, 146, 161** |
| p99, ms | 781, 777, 777 | 632, 358, 520 |
| Deliveries per CPU-second | 14,606; 17,887; 18,459 | 16,374; 16,066; 17,601 |
| With own disks, seed 8641: p50 / p99, and deliveries per CPU-second | | 133 / 165, and 18,713 |
| `saturation-two-sites.yaml`, longest healthy delay, ms | 1,663 (seed 8641 only) | **2,141**; 1,792; 1,620 |
| Its violations | 0 | **23**; 0; 0 |
| Its longest sync, ms | 99 | 295, 238, 153 |
| Its steal, % | 3.3 | 2.5, 0.5, 2.6 |

**Two sites fail one run in three, and have less margin than with the fixed hold.** They make a quarter more requests to the shared disk, whose longest stall is up to three times as long. In the prototypes, the worst lateness came
in the seconds after the paused devices returned, although the backoff was then at its maximum. Its cause is not traced, and the rule of the 23 violations was not recorded.

The p99 of one site is probably the backoff after a stall of that disk, since the run with own disks has no such tail.

In 8 s of simulated `site.yaml` with the same seeds, closure p99 was 60.4, 64.0 and 59.6 ms before the change alone (`feb2507c`), and 60.9, 59.2 and 59.5 ms after it. Wake-ups rose by 0.8% and syncs by 2.5%.

## Where the time goes

A broadcast ends with the last of 625 devices. Each has its own phase, so some robot's burst has always just left. The limit is therefore a whole period, and the fixed delays.
The simulated column is computed from the constants and the simulator's counts. Its sum agrees with the simulated p50 of 127 ms.

| Stage of the typical broadcast | Limit, ms | Simulated | Who waits for what |
|---|---|---|---|
| Acceptance | 1 | 10 | An ordered publish, for the ledger's next round |
| The period of bursts | 60 | 68 | The hold counts from the first message after a burst |
| Radio, both ways | 20 | 20 | |
| 10 messages on a robot's link | 10 | 10 | |
| The device's sync | 1 | 0 | |
| The relay's report | 0 | 9 | The last of five relays, for its 10 ms tick |
| The commit of the receipts | 1 | 10 | The leader, for its 20 ms spacing |
| **Total** | **93** | **127** | |

Real processes add 6 ms with own disks, and 20 to 40 ms on the shared one. A p50 of 100 ms needs a period of about 40 ms, or 15,600 syncs a second on that disk.
It carries about 10,000: at a hold of 45 or 50 ms, receipts were late and the backoff raised the p50 to 322 and 243 ms.

## Decisions

| Change | Reason |
|---|---|
| No minimum backoff, and no meter of broadcasts | Nothing was late |
| The hold follows the rate of offers only beside closures, as before, or while a device fetches a backlog | It made the hold 180 ms at saturation with nothing else to serve. Without the rule for backlogs, two sites failed at 2,266 ms; with it a prototype passed at 1,874 and 1,820 ms, and one with the final gain failed at 2,056 ms. |
| Without closures, the backoff ignores 20 ms more of lateness, and then rises four times as steeply, to at most 360 ms | The median receipt of one site is up to 17 ms late about once a second. A backoff of 720 ms adds to the longest delay of two sites, and saves few further writes. |
| Its half-life is twice the duration of the congestion, from 0.25 to 30 s | The first second of a load always has a stall. With a half-life of 3 s, that alone gave a p50 of 246 ms over 8 s. Two sites are late again and again, and need the opposite. |
| Receipts wait for an urgent report only if there was one in the last second. The leader commits them every 20 ms, instead of 20 to 40. | Both waits were for events that only a site with closures has. Together: p50 161 to 138 ms, and 19,000 to 17,700 deliveries per CPU-second. |

Beside closures, the backoff and its decay are those of 0.4.0.

## Attempts

Single runs of 8 s of `peer-saturation.yaml` on an idle 32-core machine, with prototypes whose constants came from the environment. None had a violation. "Own disks" means `TMPDIR=/dev/shm`. Their backoff had 15 ms of tolerance, half of the final gain, and a maximum of 720 ms.

| Variant | Disk | p50 / p99, ms | Deliveries per CPU-second |
|---|---|---|---|
| Only the two fixed holds deleted | Shared | 246 / 517 | 19,900 |
| And the new backoff | Shared | 161 / 248 | 19,000 |
| **And the faster receipts** | Shared | 138 / 224 | 17,700 |
| Commits of receipts every 10 ms, which would also cost a site with closures | Shared | 132 / 209 | 17,900 |
| That, without zero fill | Shared | 138 / 249 | 17,800 |
| That, with a hold of 45 ms and a spread of 8 ms | Shared | 322 / 456 | 18,500 |
| The same | Own | 108 / 144 | 17,600 |
| Common rounds every 60 ms | Own | **97 / 143** | 16,600 |
| The same, without any backoff | Shared | 166 / 274 | 12,500 |
| That, with zero fill for writes of up to 16 KiB | Shared | 167 / 300 | 12,900 |
| Common rounds every 80 ms, without any backoff | Shared | 147 / 241 | 15,400 |

**The second design: common rounds.** All relays start their bursts with the first commit after a tick of the wall clock, robots first, and report a round with its last receipt. The typical broadcast then waits half a period.
It meets both latency targets when no disk is shared. But 625 devices then wake and sync at once, which made their median receipt 15 ms later and their CPU time a third higher. Two sites failed with it in three of three runs, two of them with 17 and 19% steal.
A shared radio would see the same peak. It is not kept: [the prototype](measured-hold-rounds.patch) applies to `c82a899a`.

## A device's CPU time

**35,000 deliveries per CPU-second are missed.** They allow 28.6 us for a delivery. At this latency a device alone takes 32 to 40, against [a floor of 13](event-cost.md#the-limit).
A profile of 125 devices on a shared machine agrees with [the earlier one](device-turns.md#where-the-time-goes): two wake-ups, one write, one sync and about 23 system calls for each burst of 9 or 10 messages, and no part that is both large and avoidable.

| Share of a device's process | % |
|---|---|
| Link and inbox, with decryption, digest and checksum | 19 |
| Write, sync and the check of the directory | 16 |
| The lab's application, with its own write and digest | 15 |
| Go's scheduler, `epoll_wait` and context switches | 11 |
| Reading the sockets, and timers | 11 |
| Advancing the engine | 8 |
| Sending the receipt | 7 |
| The rest, with 2 of garbage collection | 13 |

Allocations are 5% of the whole, in over a dozen places of at most 1.2%. The second copy of a commit does not show, since the lab's application commits every few seconds. A copy that shares a message's sync already omits its padding.

A robot that fetches a backlog hashed each payload twice, and now does so once: an estimated 1.5% of its time then. About 45% of that time is for its wake-ups, which come for nearly every datagram. Fewer would lengthen the round trip that [limits its rate](offer-batches.md#what-stands-in-the-way).

Not built: overwriting old segments in place. It would save each sync its inode write, and a device an estimated 4%, but recovery would have to tell stale frames from damage.

## Changed checks

| Check | Change |
|---|---|
| `TestBackoffHasAMinimumWhileBroadcastsSaturateTheSite` | Deleted with its rule. `TestBackoffLastsAsLongAsItsCongestion` covers the new one. |
| `TestHoldFollowsTheLoadOfTheRelay` | Now `TestHoldFollowsTheLoadOnlyBesideClosuresOrABacklog`, with the same holds beside closures |
| The congested relay of `burst_test.go` | Its one device is late for 40 s instead of 12, which was a single round of samples |
