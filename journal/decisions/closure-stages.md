# A closure's stages, and the stalls on its path

## Problem

`site.yaml` had a closure p50 / p99 of 57 / 88 ms on real processes, against a floor of 39 / 45 and a target of 47 / 65. Its gateways used about 195 CPU-seconds, against a target of 90.
**These targets are missed**; [what stands in the way](#what-stands-in-the-way) is below.

## Result

The whole `site.yaml` on an otherwise idle machine of 32 cores without steal, three runs each, alternately. No run had a violation. The later commit also has the same day's other changes, and the seed is the one that the probe used.

| | `338df50d` | `d6da4620` | Target |
|---|---|---|---|
| Closure p50, ms | 56.4, 56.2, 55.4 | 55.6, 55.4, 54.7 | 47 |
| Closure p99, ms | 91.8, 85.6, 85.0 | 76.0, 75.9, 74.4 | 65 |
| Acceptance p99, ms | 25.8, 23.4, 21.8 | 16.8, 15.6, 15.1 | |
| Gateways' CPU, s | 188, 188, 178 | 157, 156, 147 | 90 |

The gain of the median is within the range of the earlier commit. A killed or paused leader added 438 ms in one run on a shared machine, against a target of 400; about 300 ms of that are the silence before the election.

## Method

A temporary probe timed each closure at the robot whose claim reached a relay last. It also recorded every turn, job, sync and collection of a gateway above 1.5 ms,
and matched those to the slowest 3% of closures. Runs are 20 s of `site.yaml` on an otherwise idle machine of 32 cores, unless they say otherwise. Four of the first ten had 5 to 38% steal, and show no gain or loss.

The earlier review took the robot that the checker names, which is any of those in the last report. That booked 4 ms of radio jitter as a wait in the barrier. The barrier takes 1 ms.

## Where the time went

Means in ms of the closures from p45 to p55, and of the slowest 1%. "Before" is one run with 2% steal. "After" is one of four runs without steal, before the last two changes below.

| Stage | Floor | Typical, before | After | Slowest 1%, before | After | Busy or waiting |
|---|---|---|---|---|---|---|
| The lab's timer | 0 | 0.4 | 0.5 | 0.5 | 0.4 | |
| Client to proposal | 0.4 | 1.5 | 1.4 | 1.5 | 3.5 | HTTP/2 and two wake-ups |
| Commit of the publish | 1.8 | 4.1 | 3.4 | 9.3 | 8.8 | Waits for a disk that stores a patch |
| Feed to the relay | 0.4 | 1.0 | 0.9 | 3.9 | 2.1 | |
| Until the copy that arrives is sent | 0 | 0.1 | 0.1 | 13.6 | 16.2 | Both copies were lost |
| Downlink | 14.6 | 15.6 | 15.7 | 14.8 | 14.9 | |
| Until the robot reads it | 0 | 4.5 | 2.8 | 1.7 | 3.8 | The emulator's tick (0.8), a sync in progress, a read delay |
| Store | 10 | 10.7 | 10.6 | 11.2 | 13.5 | |
| Uplink | 13.6 | 12.8 | 13.3 | 19.8 | 13.3 | |
| Until the relay reads it | 0 | 0.9 | 0.8 | 2.9 | 0.9 | The emulator's tick |
| Barrier, to the leader | 0.4 | 0.9 | 1.0 | 5.7 | 1.6 | |
| Commit of the receipts | 1.8 | 4.4 | 3.8 | 10.6 | 9.4 | As the first commit |
| Leader to client | 0.4 | 1.4 | 1.3 | 1.8 | 3.1 | |
| **Total** | **43.4** | **58.4** | **55.8** | **97.3** | **91.5** | |

The floor of 39 ms has no hop between gateways and no commit. With the scenario's own 0.4 ms for a hop and 1 ms for a sync it is 43.4.

## Changes

| Change | How it was found | Its own effect |
|---|---|---|
| **The leader drops a repeated `applied` fact on arrival, and each relay replays at its own phase** | Every 2 s all relays repeated about 7,500 such claims, and the leader split them against each other before it found that they change nothing. Of the 43 slowest closures of the run above, 13 met that stall. | 7 to 10 stalls of up to 19 to 33 ms in each run; afterwards at most one run in 12 has such a closure among its slowest |
| **A direct HTTP/2 connection needs no frequent heartbeats** | 4,300 flushes a second for 150 messages | 660 a second (counted). With the next row, gateway CPU 68.4 to 60.2 s, one run each; the second had 7% steal. |
| **Raw calls on HTTP connections** | `aio.WrapListener` had no caller since the stall monitor was removed | [4.5% earlier](event-cost.md); not measured again |
| **The first voters serve no devices** (`roster.listDedicatedVoters`) | The leader was above 0.7 cores, so it also ran on four processors | Leader 0.64 to 0.50 cores; gateways 60.2 to 59.2 s, which is within the noise. Loss of the leader adds 403 ms instead of 570 (simulated, `leader-loss.yaml`, seed 11), since no device has to move. |
| **A large audit write gets a second processor** | It was 9.5% of the samples within long turns, and 1% of all. Every voter encodes the same 2,048 events at the same time. | Not isolated |
| **A robot that gets closures delays no read for a patch** | A datagram of 900 bytes, also a closure's second copy, left the socket unread for 4 ms | Without any such delay, p90 of the wait for the read fell from 3.6-3.9 to 1.6-1.7 ms, for 3% more context switches of robots (four runs each). The kept rule still delays reads within a burst of offers. |
| **A leader applies an entry before its own sync has ended** (`consensus.holdUntilSynced`) | While it stored a patch, its commits took 15 to 35 ms although three followers had finished | With a sync of 50 ms on the leader, a commit takes under 10 ms instead of about 50 (simulated). Not isolated on real processes. |

A proxy answers pings itself, so the gateway must know that none is in between. The client therefore sends its connection's local address, and the gateway compares that with the remote address.
Behind a proxy or NAT they differ, and the stream keeps its heartbeats. One fast stream for each connection would have slowed the failover behind a proxy that multiplexes clients.

An entry is still committed only on a majority of disks, and followers already applied it without the leader. The leader does wait for a change of the membership,
and once a sync is 50 ms old. Without that bound, `TestFaultyLeaderIsReplaced` showed that a leader with a slow disk is never replaced.

**A bug on the way.** The new phase of the replay shifted the losses of `TestStalledFeedReloadDelaysNoCurrentRobot`, and a robot's staleness reached 1.2 s. It had returned to its preferred
relay just after a poll, whose answer has no age for a device that is not attached. A device now polls a new primary after 50 ms. Released robots keep the gap.

## New seeds

`a102d81a` and `461b6dc5` alternated on `site.yaml` with the seeds 3201 to 3203. Closure p99 was 136, 114 and 86 ms before, at 10, 9 and 2% steal, and 93, 78 and 95 ms after, at 3, 1 and 8%.
**The ranges overlap, so these runs alone show no gain in latency.** Gateway CPU was 182 to 195 s, and 158 to 175.

## Tried and not kept

| Option | Result |
|---|---|
| Three gateways serve the devices, not five | Gateway CPU 51.9 to 54.7 s against 58.0 to 61.1, and p50 0.3 ms lower (four runs each). `peer-patch.yaml` has a simulated closure p99 of 37.7 ms, against 34.5 with five and 31.3 with eight. At saturation each of the three would need an estimated 0.7 cores, and more than one after a failure. |
| Two commits of urgent receipts in flight | That stage 3.5 to 3.7 ms against 3.8 to 4.1, and about 2% more gateway CPU in runs that also had the next two rows |
| Zero fill of the Raft log in steps of 1 MiB | Such a write takes 3.4 ms instead of 1.8. Hardly any slow closure met one. |
| A heap that is collected less often | 3 collections of the leader instead of 7, and no visible change of the tail |
| Clients use the leader | The way back 0.3 ms shorter; the leader at 0.74 cores; p50 no better |
| Four processors for every gateway | 69 CPU-seconds against about 58; p50 no better |

## Not built

| Design | Why not |
|---|---|
| Sending the record to relays during its commit | The notice of the commit takes the same hop. Only acknowledgements from followers to every relay would save it: 0.9 ms, for 14 more datagrams a closure. |
| Answering before the receipts are committed | A new leader could take the answer back. So the wrong results of that prototype were not isolated either. |
| Committing on the memory of a majority and the leader's disk | About 2 ms for each commit. A power cut that destroys that disk would take answers back. |
| A third copy of each closure | Both copies are lost for 0.25% of closures, and the next closure waits behind them. It would add about 20 Mbit/s to a radio that carries 250 of 300 during a patch. |
| The second copy through the standby | It would hide [a stalled relay](../measurements/where-the-time-goes.md) at no cost in airtime. A released robot takes offers only from its primary, and a standby would need a session with every check on claims. |
| Fewer polls of idle devices | They already wake no busy relay. Handling them is 2% of the gateways' profile under load, without the socket calls. |
| An election after 240 ms of silence instead of 300 | 60 ms less for a lost leader, and more elections on machines that stall |

## What stands in the way

- **The median.** The floor, the lab's timer and ticks (2.1 ms) and the queues at the radio and the robot's disk ([2.3 ms](closure-tail.md)) add up to 47.8 ms. So 47 ms needs a closure without one of its commits.
  The other 8 ms are about 1 ms for each of eight hops and two syncs: a wake-up, a cold turn and a wait behind other turns.
- **The p99.** About 0.45% of closures lose both copies, or follow one that did. In 11 of 12 runs, 16 or more of the 43 slowest closures were in the first half second, when the first patch meets cold processes and one shared disk.
  In a run of 60 s these two fill most of the slowest 1%.
- **One stalled gateway.** With a pause of 80 ms of a random gateway twice a second, the simulated p99 is 139 ms with five serving gateways and 130 with eight (one seed). Only a second path would help.
- **CPU.** The profile is flat again: HTTP 11%, sending 12%, the emulator's own code 7%, scheduler and poller 9%, reading the socket 4%, applying entries 7%, and no other part above 4%.
  The leader still allocates 128,000 objects a second, and its collector takes 3% of it. Even [one gateway alone](gateway-events.md) needed 27 s for 20 s of this load.

## Wrong guesses

- That the tail is the leader waiting for a processor. On a quiet machine it was the leader's own periodic work, and then its disk.
- That fewer relays for each closure lower the p99 under stalls.

## Changed checks

`TestReceiptOfAMessageThatOnlyAFollowerHasAppliedIsKept` now stalls the leader's disk for 60 ms before its publish, because the leader would otherwise apply it. Its assertions are the same.
In scenarios with more than five gateways, a fault that selects a random gateway or the leader may now hit one without devices, and so moves none.
