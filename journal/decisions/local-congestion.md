# A relay that detects its own congestion

## Problem

[Failover](failover-health.md) still missed its 600 ms when a gateway was paused or throttled, and robots of the first release missed P5 by up to 1.3 s.

The simulated sites had 3 to 8 gateways, 16 to 32 robots, about 130 messages a second, a patch every 3.2 s, and one fault of 3 s. "Added" is a run's longest closure less its median.
Released robots ran the link, credit and uplink packages of `77f2f04`, with today's inbox.

| Where the time went | Evidence |
|---|---|
| A released robot frees its former relay's window 1.4 s after that relay's **last packet**. A throttled relay keeps probing, and cannot confirm the revocation, because its acknowledgements are dropped. | The successor had 3.5 KiB for 1 s, and 10.5 KiB for over 3 s more |
| A link reports silence after 300 ms, just when the leader's lease has ended. Consensus ignored reports about a leader without a lease. | Elections took 410 to 440 ms, and now 310 to 340 |
| Two voters across a WAN granted each other's pre-votes and split the vote | One ledger did so for 10 s |
| Followers held the votes of a voter whose clock they had not verified, waiting for the dead leader | 1.5 s, in 3 of 8,000 random runs |
| The client waited 750 ms for a paused gateway's stream, and a 503 cost it the whole `Retry-After` | The simulator's copy of the client lacked the second rule |

## Choice

- **One estimator** (`health.LocalCongestion`). A node's own link is congested when every answer has been late for 120 ms, among them those of two relays and of a node of its site. One prompt answer disproves it.
  It replaces the router's rule on voters' round trips, and the rule on growing commit latency.
- **From 20 ms of delay a leader resigns. From 100 ms the relay sheds** its devices and its clients' streams. An idle device gets CLOSE. Toward a busy one the relay falls silent, and 1 s later confirms the
  next grants without having seen them. Its packets have then left the network and it sends no more, so P3 holds. Meanwhile it lets its queue drain.
- **Elections.** Pre-votes repeat every 50 ms, and of two candidates the less preferred one yields. A leader is slow by its fastest commit, and resigns only if a quorum remains without it.
- **One client.** `hedge.Call` schedules the attempts of the Go client and of the simulator. A silent connection opens its streams elsewhere too, within a budget, and keeps them if it sends first.

## Results

Two of the three fleets in the first row, and seeds from 101, were not used for tuning. The runs before had fewer fleets and seeds.

| | Before | After |
|---|---|---|
| Gateway killed, paused or throttled: runs that add over 600 ms | 77 of 288 | 1 of 800 (603 ms) |
| Medians of those cases | up to 816 ms | 259 to 478 ms |
| Released robots, 256 Kbit/s to 5 Mbit/s or killed: runs that break P5 | 9 of 48 | 0 of 400 |
| Released robots, 64 or 128 Kbit/s | 5 of 12 | **5 of 400**, patches by 0.03 to 0.37 s |
| A site's only gateway throttled: runs that break P5 | 35 of 180, without its rule | 0 of 150 |
| Elections in 50 noisy runs of 15 s without a fault | 31 | 4 |
| `leader-loss.yaml`, simulated for 23 s, 4 seeds: added | | 416 to 532 ms |
| `leader-loss.yaml` on real processes and a shared machine: added | 763 ms, on a quiet one | **605, 673 and 653 ms** |

Two later builds, each on new seeds, added over 600 ms in 1 of 300 and 2 of 200 runs, at most 771 ms. With released robots at 256 Kbit/s and more, they broke P5 in 0 of 300 and 1 of 100.

Nine runs on real processes with released robots and a leader at 256 Kbit/s to 5 Mbit/s had no violation. Their binary was `77f2f04` with padding in the emulator's shared structures.

## What did not win

| Option | Result |
|---|---|
| CLOSE to every device | It waits up to 1 s in the queue, and the robot holds the window for 1 s more. 3 of 12 runs still broke P5 at 1 Mbit/s, and 2 with new robots. |
| CONFIRM followed by CLOSE | Jitter let the CLOSE arrive first, and a closed link ignores CONFIRM |
| Silence to every device | Idle ones noticed at their next poll: up to 856 ms added |
| Any prompt sample ends the congestion | Standbys acknowledge packets from before the fault. Detection took 0.5 s instead of 0.15. |
| Leaves count as the second late peer | A healthy gateway beside a throttled one and slow robots shed its devices |
| 300 ms without any prompt answer counts as congestion | Healthy relays shed their devices in 2 of 400 random runs |
| Every packet without a new acknowledgement counts with its whole delay | 15 false sheddings in 400 runs. Limited to local gateways and 100 ms: none. |
| No pause while the queue drains | 5 instead of 2 violations in 160 runs at up to 512 Kbit/s. Answering leaves meanwhile: 11 instead of 5 in 400. |
| Silence toward every leaf with a quarter of its window in flight | 4 of 200 runs added over 600 ms. Silence now needs a transfer and a long queue. |
| No ping to leaves before two late relays count | A healthy leader with two throttled followers shed its idle devices in 1 of 16 seeds, and now in none of 64 |
| The uplink compares round trips with another site's gateway too | 37 violations against 35 |

A paused node first looked congested, because it reads its socket before it records its lateness.

## What remains

- At 128 Kbit/s and less, the queue still drops some confirmations. Only the robot could then free the window sooner.
- Throttled for 300 ms, a relay already sheds its devices, which costs a busy one more than the throttle would have.
- Sites with borrowed voters add up to 1.8 s, and closures between sites up to 0.8 s.
- On real processes the slowest closures probably wait for a robot's 3.5 KiB window after a loss, and for the new leader's work on all streams at once. Neither was traced.
