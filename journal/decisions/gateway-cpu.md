# The gateways' CPU time, and a closure's last 7 ms

## Problem

`site.yaml` took about 165 CPU-seconds on its gateways, against a target of 90. Its closure p50 / p99 was 55 / 68 to 86 ms, against 47 / 65, and the clearance
with `lookahead` 67 / 110 to 132 ms, against 50 / 80. **All three targets are still missed.** This entry has the accounts, the small gains, and what stands in the way.

Real processes ran on an otherwise idle virtual machine of 32 cores. The devices' CPU time varied by up to 13% between like runs without steal, so a smaller change shows only
in counts, or in the ratio of the gateways' CPU time to the devices'.

## Where the CPU time goes

One `perf` profile of all 8 gateways for each scenario, at `6c470a40`, in percent. The last column scales the first to a whole run.

| Part | `site` | Of that, kernel | `site-zones` | `peer-saturation` | Seconds of 165 |
|---|---|---|---|---|---|
| Sleeping and waking: Go's scheduler, `epoll_wait` | 14.0 | 11.1 | 13.5 | 12.5 | 23 |
| Go's monitor thread, which each write of a log wakes | 5.6 | 5.0 | 4.7 | 1.7 | 9 |
| Reading the socket, arming the timer | 6.5 | 4.8 | 6.0 | 5.4 | 11 |
| Sending datagrams | 6.5 | 6.2 | 6.3 | 9.5 | 11 |
| Links: packets, encryption, timers | 10.8 | 0.7 | 10.5 | 14.8 | 18 |
| Relay: offers, feeds, receipts, payloads | 12.2 | 1.2 | 10.5 | 13.8 | 20 |
| Ledger: calls, Raft, state machine, audit | 14.9 | 1.8 | 17.9 | 10.9 | 25 |
| Writes and syncs, without the kernel's workers | 3.3 | 2.8 | 3.4 | 0.9 | 5 |
| HTTP | 7.9 | 2.2 | 8.2 | 10.0 | 13 |
| The daemon's turns | 2.9 | 0.6 | 2.8 | 2.1 | 5 |
| Garbage collection (0.6), and the rest | 1.4 | 0.2 | 1.3 | 1.5 | 2 |
| **Lab:** the receivers' network stack and wake-up on loopback | 8.1 | 8.1 | 8.7 | 8.8 | 13 |
| **Lab:** the emulator's code | 5.8 | 0.3 | 6.2 | 8.1 | 10 |

No function of the product has more than 0.6% by itself. Across these rows, allocation takes 3.1% and CBOR 3.8%. A site with two closures a second and nothing else still takes 0.65 cores.

The gateways of `site.yaml` switch context 24,000 times a second. Their system calls per second, from a run with 8% steal, are 54,500 `recvmsg`, 22,400 `epoll_pwait`, 10,700 `clock_gettime`,
8,600 `timerfd_settime`, 6,100 `sendmmsg`, 4,600 `nanosleep`, 2,900 `futex`, 945 `pwrite` and 850 syncs. In the simulator a gateway with devices sends 5,600 to 8,400 datagrams a second, and receives 2,600 to 3,500.
Up to a quarter of the former carry patches, and a ninth parity. The leader receives 950 Raft messages, 800 frames of receipts and 340 calls, and sends 860 replies.

| Returns from the socket's wait, per second | Leader | Voter without devices | Voter with devices | Other gateway |
|---|---|---|---|---|
| A gateway's datagram is due | 1,124, 1,229 | 481, 523 | 375, 432 | 254, 246 |
| A device's datagram is due | | | 408, 333 | 345, 357 |
| A timer of the engine, mostly the pacing of patches | 110, 112 | 68, 71 | 772, 857 | 759, 775 |
| **Lab:** a gateway's datagram arrives, and is held | 716, 803 | 267, 288 | 161, 175 | 178, 70 |
| **Lab:** a device's or a quiet datagram arrives, and is held | 15, 38 | 45, 38 | **484, 0** | **1,137, 1** |
| **Lab:** only the tick | | | 40, 37 | 45, 51 |

Each cell is before and after the changes below, from one run each of `no-faults.yaml` with a temporary probe. The first had 3.5% steal.
The gateway with 1,137 had probably [lost its quiet socket](../bugs/lost-quiet-socket.md), since it had 447 in another run. With that figure the lab caused a third of these wake-ups, and its share was about 34 of the 165 s.

**The limit.** A second has about 63,000 datagrams, 420 syncs for two commits of each closure on three voters, and 3,300 wake-ups: 28 for each closure, and 250 on each of five relays for bursts and patches.
At [the lowest measured costs](gateway-events.md#counts) that is 0.61 cores, or **37 s** for a run, before any protocol work. The rows for links, relay, ledger and HTTP add 76 s.
So 90 s needs the lab's share gone, every other system cost at its floor, and 30% less in those four rows.

## Changes

| Change | How it was found | Its own effect |
|---|---|---|
| **Open streams share their timers** (`httpserver.SharedTicker`). One timer checks all tokens, a write extends the deadline, and heartbeats of 4 s fall on multiples of 100 ms. | A site has about 2,500 open streams. Each had two timers, and a Go timer wakes the monitor thread too. | With the next row and the fourth: context switches of voters -10 to -15%, and the ratio to the devices' CPU time 0.986 to 0.947, in one pair |
| **A list of under 1,000 peers reserves no processors** | Each such read stopped the world twice, and ran the gateway on four processors for up to 100 ms | Such reservations of four gateways in 20 s: 52, and then 21 |
| **A gateway returns to one processor below 1.0 cores, not 0.75,** and leaves it at 0.8, not 0.7 | In `zones-lookahead.yaml` three gateways ran on four processors for 70% of the time. The same work takes a third more there, so they hardly returned. | With `GOMAXPROCS=1` those three took 0.71 to 0.75 cores instead of 0.89 to 1.01, and the clearance was 70 / 141 ms instead of 73 / 147 (one run each, 4.5% steal) |
| A cancellation is a quiet datagram. Only a leaf sums its credit accounts in each turn. | The profile | The sum was 0.6%. The former is not isolated. |
| **A start under traffic [keeps the quiet socket](../bugs/lost-quiet-socket.md)** | One gateway of some runs woke far more often than its peers | 20 to 35% of such a gateway's CPU time on a nearly idle site (a shared machine). 3 of 18 restarts had it. |
| **Lab only:** a robot's datagram crosses loopback as a quiet one | It woke the gateway on arrival, and again 10 ms later | The bold cells above |

**The sum is not timed in three alternating runs.** The one pair without steal, 20 s of `site.yaml` with the first, second and fourth change, had 49.7 CPU-seconds before and 52.3 after,
while the devices, whose code was the same, had 50.4 and 55.2. Its closures took 53.5 / 75.3 and 54.5 / 70.3 ms. So the counts show a gain, and the timings only suggest about 4%.

## Where a closure's time goes

`no-faults.yaml` for 20 s at `6ee8b23b`, one run with 0.1% steal. The probe followed 1,382 closures of a zone at the robot whose claim reached a relay last. Cells are means in ms.

| Stage | Floor | p45 to p55 | p90 to p99 | Slowest 1% | Beyond the floor |
|---|---|---|---|---|---|
| Scheduled time to the HTTP handler | 0 | 1.2 | 1.4 | 2.9 | The lab's timer, and the client's goroutines |
| To the proposal | 0.4 | 0.5 | 0.5 | 0.8 | |
| Commit of the publish | 1.8 | 3.1 | 3.6 | 4.4 | 0.5 in the leader's two turns; the rest in followers' wake-ups and earlier syncs |
| Feed to the relay | 0.4 | 1.0 | 0.9 | 1.2 | 0.3 in the rest of the leader's turn |
| To the robot's inbox | 14.6 | 18.2 | **21.7** | **30.9** | The tick, the radio's queue, a sync in progress; in the tail, a loss |
| Store | 10 | 10.7 | **14.7** | 13.1 | An earlier sync |
| To the relay | 13.6 | 14.0 | 14.4 | **19.0** | The tick; in the tail, a loss |
| Barrier, to the leader | 0.4 | 0.9 | 1.0 | 1.6 | |
| Commit of the receipts | 1.8 | 3.1 | 3.2 | 5.4 | As the first commit |
| Leader to client | 0.4 | 1.3 | 1.3 | 2.6 | 0.2 in the leader's turn; HTTP/2 on both sides |
| **Total** | **43.4** | **53.9** | **62.8** | **81.9** | |

Of the slowest 28 closures, 10 lost most on the way to the robot or back, 9 in its store, and 5 were in the first 0.1 s of the load. **None of the other 23 lost most in the feed or at a barrier.**
A gateway woke over 1.5 ms late 4 to 23 times in the 20 s. With 3.5% steal that was 43 to 144 times, p99 was 96 ms, and 19 of the slowest 28 lost most in a commit, at a barrier or on the way to the leader.
17 of those fell into two episodes of under half a second. So on one machine a late relay comes from the host.

## Tried and not kept

One run each, unless stated. The first two are on `6c470a40`, whose other runs without steal had 54.4 to 55.7 / 67 to 77 ms.

| Attempt | Result |
|---|---|
| The lab gives each gateway a core of its own | 53.1 / 65.1 ms, and 39.1 CPU-seconds against 47.5, while the devices had 46.9 against 52.3. No user gains, and the brokers ran without it. |
| All data on tmpfs | 53.7 / 65.3 ms. With `lookahead`, 65 / 108 against 65 / 117. |
| A timer slack of 500 us, so that the monitor thread polls less often | Context switches -3 to -13%, and the CPU ratio 0.947 to 0.935. A build with cgo can set it for that thread only with a privilege. |
| Two processors for every gateway | With `lookahead`, 69.7 CPU-seconds against 54.9 with one |
| While quiet datagrams exceed 375 a second, a gateway reads them every 4 ms instead of at once | On a nearly idle site of a shared machine, about 6% fewer context switches of serving gateways, and 2 to 7% in the CPU ratio (two pairs). One of those runs had a closure of 485 ms, which is not traced. |
| Four processors only from a load of 0.9 | Landed and withdrawn without a run: CPU time omits steal, so one saturated processor may never reach that load |

## Not built

| Design | Why not |
|---|---|
| The leader sends appends and records before the rest of its turn | Its four turns on a closure's path take 1.5 ms in all, and at most 1.0 ms of that follows the step that the closure needs, the send included |
| No `Advance` of the ledger and the stores after a device's datagram | An estimated 2%. Each component would have to report every change, and a missed one delays a door by a tick of 50 ms. |
| Raw writes of the Raft log while its syncs are fast | At most 5.6%. A frozen file system would still stop the whole gateway, and with it the robots' leases. |
| A gateway's datagram wakes an emulated gateway once | A sixth of the remaining wake-ups, all the lab's own. The sender would have to arm the receiver's timer. |

## What stands in the way

- **The median.** Of the 10.5 ms above the floor, 4.7 are on the radio and the robot, and 1.2 before the request. The gateways add the rest, in steps of at most 1.3.
  47 ms would need all of the gateways' part and half of the radio's, or one commit fewer.
- **The p99** is the radio's losses and a robot's earlier sync, and on a shared machine its steal and its one disk.
- **The clearance** is 50 / 97 ms even [in the simulator](door-latency.md#what-stands-in-the-way). Real processes add 15 ms at the median, which this probe does not divide.
  The leader and two relays are then about 70% busy, so each hop queues. All clearance figures here precede `9db5b4b3`, which lengthens the clock proof.
- **CPU time** is spread over every layer, as in [the earlier](gateway-events.md) [attempts](shared-wake-ups.md).

## Wrong guesses

- That the monitor thread causes most of the context switches that the socket does not. A timer slack removed about a fifth of them.
- That one late relay makes the tail on a quiet machine.
