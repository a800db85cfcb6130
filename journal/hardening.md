# Wrong answers, memory and failover delays

Scenario times are virtual, from `kernwick lab sim`. Real times are single runs on a shared 32-core machine.

## A rejected publish committed later

Random seed 604: one copy of a publish waited in a paused gateway, another got a 422 for an empty set, and the first
committed after the sender's later messages. The seed stopped reproducing when timing changed, so the tests script it.

| Option | Result |
|---|---|
| Make every rejection final for its key | An ordinary retry after a 507 would fail forever |
| Repeat the publish with `final=true` when other copies are unresolved | A second upload, a dead key, and nothing for positions |
| **A call ID that all copies share** | The ledger already remembered results by nonce. The gateway now derives the nonce from the ID and the request. |

Positions and other changes had the same hazard: one that timed out could land after its successor. They now carry a call ID,
are hedged, and are resolved before the next change of the resource. A busy position feed would have evicted a rejection within
seconds, so the table has three classes. A 401 after a silent gateway is now an unknown outcome.

## Lost history

This replaces the limit in `ledger.md`. Options: forget positions at every cold start, which stalls a site without a position
feed after each power cut; or forget them on evidence (`history.go`), which was chosen. Only positions from before the cold start
are forgotten, so evidence that arrives late or twice cannot undo what was sent again.

- Evidence races with the first read, so clearance waits 3 s after a cold start. My first version stopped waiting once every robot
  had registered. The fleet test with wiped robots and a surviving relay got a false clear 0.19 s after the restart.
- Found by reading: after a forced recovery an old closure became clear again, although a lost "reopen" may have reached the
  robots. It now answers `history_lost`. A ledger that started from a changed roster also used the initial zones.
- Not built: a device that remembers its registration on disk. It needs a change of wire format v1, and adds only the case in
  which no message was ever delivered and every node restarted.

## Wall clocks

This replaces the last paragraph of "Two clocks" in `ledger.md`. A leader without a bound from its predecessor marks its stamps,
and the first of them ends the position TTL and all immobilizations. Retention continues without the outage, which is safe because
relays keep a message until its committed expiry. Wall clocks also ordered the epochs of a wiped ledger; evidence now raises the epoch.

## Slow leader and five voters

A link just below the load needs 1.6 to 2.3 s to build 200 ms of queue. A leader now also resigns when its *fastest* commit
has become slower for six intervals and exceeds 50 ms: 535 and 713 ms in two seeds. The cold start with 4 of 5 voters is the
design's "one more than a majority"; `docs/ledger.md` states what it tolerates.

## Memory

`BenchmarkFullGateway` fills a sole voter and relay with distinct 1 KiB messages at 150/s.

| | Before | After |
|---|---|---|
| Accepted before 507, with the safety reserve | 353,000 | 239,000 |
| Live heap | 397 MiB, without the gateway's own inbox | 321 MiB with it; peak RSS 442 MiB |
| Longest stall while filling | 112 ms | 10 to 14 ms |
| Longest stall while expiring | 90 ms | 13 to 42 ms |
| Restart; its longest stall | 3.9 s; 525 ms | 3.9 s; 320 to 400 ms |

The estimate counted only the ledger's 520 B. A message takes about 1,100 B: also 350 in the payload store, 170 in the gateway's
inbox and 60 in the relay. One hour at 150/s would need about 500 B, which no cheap change reaches, so the default refuses in time.
The Raft log grew as large as the snapshot and is now capped at 16 MiB. Each purge visited every message, and now visits those that
it removes. Relays share equal sets and strings between records; that gain was not measured. Half of a restart is reading
and hashing payloads. Its stalls come before the ledger serves, and were left.

Open: nothing bounds the *sum* of the feeds that a relay holds from many sites. A fixed share per origin would allow a
fleet-wide sender about 3,000 messages, so this needs backpressure between sites.

## Failures in the simulator

| Found by | Cause | Fix |
|---|---|---|
| Random seed 1065: a relay's own messages expired | Its site's only gateway was paused, and only leaves could use another site | Relays fall back to the same gateways |
| `faults.yaml`: healthy delay 3.5 to 4.6 s, limit 2.5 s | For 3 s after a start or a failover a robot's window carried one datagram per round trip, about its load | The primary gets an advance from the spare shares |
| `flat.yaml`: 2.8 to 3.3 s at the kill, also with the advance | A standby that had died too took the advance | The window grows only after the relay has confirmed its new rate |
| `flat.yaml`: 2.8 to 2.9 s after the restart | A starting relay granted an eighth of its rate, fell behind, and changed its parent every 0.8 s | It grants half of its rate; held rates are now accounted like windows |

| Longest healthy delay, seeds 1 to 3, limit 2.5 s | `faults.yaml` | `flat.yaml` |
|---|---|---|
| Before | 3.55, 4.47 s (two seeds) | 2.84, 3.12, 3.26 s |
| All three fixes, without the accounting of held rates | 2.15, 1.48, 1.72 s | 2.36, 2.20, 2.12 s |
| At commit a74cf86 | 2.10, **3.24, 2.97** s | **2.54**, 2.15, **2.501** s |

Open: the last row still misses. It differs from the second by that accounting, which the credit invariant needs, and by unrelated
commits in between. The cause is not isolated. In the second row, the worst delay of `flat.yaml` was at robots that
changed their relay after the kill. No run had a violation: 5,000 random seeds before the credit changes and 2,500 others after them.

The advance costs a robot 3.5 KiB of its 46 KiB window: 4 MiB take 3.84 s instead of 3.77 s, and 4.7 s instead of 4.4 s with
high jitter. Keeping two shares for it broke the 4 s limit of the transfer test.

`TestClosuresOvertakeBulkData` took the second highest of 100 samples from one seed. Over 12 seeds that value was 62 to 73 ms
before these changes and 60 to 71 ms after, around a limit of 70 ms. It now takes the p99 of all 12 seeds, with the same limit.
