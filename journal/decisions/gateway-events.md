# Fewer events between gateways

## Problem

The 8 gateways of `site.yaml` used 3.4 cores for 150 publishes a second, and a closure took 57 ms at the median. The targets were a quarter of
that CPU time, and 47 ms. **Both are missed: the result is 0.75 of the CPU time, and 55 ms.**

## Counts

Events per second on real processes, from temporary counters. Each cell is before and after the changes below, from one run each on a loaded machine.
Context switches also fell because a gateway now runs on one processor.

| Event | Leader | Follower | No vote | No vote, idle site |
|---|---|---|---|---|
| Context switches | 8,700, 4,200 | 7,700, 2,900 | 3,700, 2,000 | 660 |
| Datagrams from gateways | 3,200, 2,500 | 1,060, 1,190 | 470, 460 | 150 |
| Datagrams from and to devices | 5,600, 5,500 | 4,500, 4,400 | 4,800, 4,600 | 580 |
| Frames of receipts | 1,450, 950 | | | |
| Syncs and other jobs | 258, 226 | 258, 139 | 4, 5 | 0 |
| Raft entries | 430, 302 | the same | | |
| Updates of a message's receipts | 9,900, 1,500 | the same | | |
| Allocations | 241,000, 154,000 | 92,000, 50,000 | 18,000, 18,000 | 1,300 |

**The floor.** A second has 150 publishes and 70 closures, so 220 commits. With a quorum of 3 those need 660 syncs and 1,300 wake-ups. HTTP requests and streams need 1,050
wake-ups, and closures 1,540: on each gateway one for the record and one for the receipts, and one on the leader for each report. At the lowest measured
costs (85 µs a wake-up, 120 µs a sync, 4.5 µs to send or receive a datagram), that is **0.65 cores before any protocol, HTTP or cryptographic work**. The target is 0.85,
and that work took about 0.9 in the last profile, with no function above 3% of the total.

## Design 1: send only what something waits for

| Change | Events, each by itself | CPU saved |
|---|---|---|
| Appends go at once only to the followers of the last quorum. The others get them every 50 ms, or after 5 ms without a commit. | Syncs of those followers: 409 to 26 (simulated) | 2 to 8% |
| A barrier at each relay and at the leader holds a closure's receipts until the last expected robot has confirmed. Other receipts join those frames. | Commits 408 to 266, frames 1,690 to 990 (simulated) | -1 to 8% |
| `applied` facts are merged for 1 s unless a caller waits for them. | Updates of receipts 5,600 to 1,700 | 1 to 3% |
| A `normal` message's progress is reported near its end. | Replies of the leader 1,200 to 700, with the barrier | -1 to 3% |
| Polls, keepalives, and records and facts that are not urgent do not wake a busy relay. | Not counted | 2 to 4% |

The last column compares a fleet with all changes and one without that change, which ran at the same time on one saturated 8-core machine, with 109 devices (four pairs each).
Saturation understates gains: all five together saved 8 to 14% there, and 20% on the quiet machine below. Consecutive runs on those machines differed by up to 55%, and showed nothing.

- **The barrier cannot wait for the threshold.** With 5% of the robots paused or throttled, 72% of the closures do not reach it for seconds. It learns instead which members confirm in time through this relay.
  One that causes a timeout of 15 ms is no longer expected, and its receipts pass at once. In 8 simulated seeds the barrier lowered closure p50 from 48.5 to 47.3 ms, because the last receipt
  no longer waits for the commit of earlier ones. It added 2 ms to `normal` p50, and left p99 as it was. A timeout of 10 ms was 0.1 ms worse.
- **Batches slowed elections at first.** Half of the followers of a dead leader have a shorter log, and the first candidate was often one of them. The longest closure of 18 seeds rose from
  505 to 574 ms. It is 511 ms when a voter with a better log campaigns after an eighth of its stagger.
- **A follower could deliver a message before the leader had applied it.** The leader applies only what it has synced. It dropped such receipts until their repetition 2 s later,
  in about one random simulation of 3,000. It now merges them again once it has applied what was committed when they arrived.

## Design 2: fewer active relays

The roster gave the 5 voters a negligible weight, so that the 3 other gateways served every device. Voters got records only with their polls, and through Raft. Released robots follow such weights.

It saved a further 12% and no latency. **It is not kept**, because the site then has 3 of its 8 Gbit/s. In the simulator, `peer-patch.yaml` had a closure p99 of 77 ms instead of 31,
and its patch alone took 5.8 s instead of 4.3. Weights that follow the load would come too late: a robot moves only after 3 s, and not while its link is busy.

## Result

20 s of `site.yaml` on a quiet 32-core machine, three runs each, in turn. No run had a violation.

| Build | Gateways' CPU, s | Closure p50, ms | `normal` p50, ms |
|---|---|---|---|
| 77f2f04 | 74.0, 70.6, 68.7 | 58.4, 57.1, 57.1 | 339 to 341 |
| Design 1 disabled, by setting its delays to 0 | 65.6, 65.4, 71.7 | 56.0, 56.2, 57.4 | 187 to 192 |
| **Design 1** | **52.9, 52.8, 53.5** | **54.5, 54.9, 54.8** | 192 to 194 |
| Designs 1 and 2 | 46.0, 46.5, 50.2 | 54.5, 54.6, 55.7 | 189 to 194 |
| Design 1, one gateway | 28.3, 26.2, 27.7 | 53.5, 52.4, 53.5 | 187 to 196 |
| Design 1, 30 devices | 23.6, 23.0, 23.5 | 46.8, 46.7, 46.8 | 135 to 137 |
| Design 1, two closures a second and nothing else | 10.5, 10.0, 10.2 | 50.5, 50.8, 50.3 | |
| 77f2f04, the same | 10.9, 11.1, 11.1 | 49.2, 49.6, 49.6 | |

The target is 18 s and the floor about 14. One gateway, with no traffic between gateways at all, needs 27 s, so no protocol between them can reach the target.
It also shows that replication adds under 2 ms to a closure. The simulator, whose CPU is instant, has 47.3 ms. The other 7.5 ms are presumably the 16 or so wake-ups and two real syncs on a closure's path.
An idle site is hardly cheaper, and its closures are 1 ms slower than in 77f2f04. Most of that is in the publish; its cause was not found.

## Failed or rejected

| Attempt | Result |
|---|---|
| A `normal` publish waits up to 10 ms to share a commit | -1 and 2% of CPU in two pairs, and 5 to 10 ms more for `normal` messages |
| All heartbeats of a gateway on one timer | An idle site used 1 to 6% more in three pairs |
| Two commits of urgent receipts in flight | 0.2 ms less at p50 in the simulator, but it doubles the bound on such commits |
| Offering a closure while it commits (not built) | It would save about 2 ms. If the leader died, robots could act on a reopening that the ledger never accepted, and wire format v1 cannot retract an offer. |

**Wrong guess:** that CPU time follows the events between gateways. Halving several of them saved a fifth. The remainder is spread evenly: 18% in Go's scheduler and poller, 16% in sending, 8% in reading the socket,
14% in handling datagrams, and 8% in the ledger.
