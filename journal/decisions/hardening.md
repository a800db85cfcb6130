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
design's "one more than a majority"; `docs/internals/ledger.md` states what it tolerates.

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

## Failover delays, second pass

The guess that the accounting of held rates caused the misses was wrong. A list of every delay above 0.7 s showed these causes.

| Cause | Change | Measured on shortened scenarios |
|---|---|---|
| The closure had arrived, but its status stream ran through a throttled gateway. That gateway regained its leader often enough to reset the timeout. | A route with streams pings its leader, and ends them when a ping is 900 ms late | Throttled gateway: 4.14 and 2.91 s before; 0.86, 1.25 and 1.18 s with the first three changes |
| A silent primary held 42.5 KiB of a robot's buffer for 3 s | The primary gets half until it uses that, so its successor gets as much | Not isolated. A robot's 4 MiB take 3.85 to 3.90 s, against 3.84 s. |
| A slow primary was left after 800 ms | A standby that answers a poll 450 ms younger replaces it at once | Not isolated |
| A relay's parent took four fifths of the surplus at its first report, and held it when it died | A sixth of the buffer, unless the report repeats | Relays 1 to 2 s after the kill: 0.97 to 1.44 s before, under 0.7 s after. A relay scanner's 4 MiB take 1.21 s; `credit.md` has 1.06 s. |
| A device that was 2 s behind stayed there: while it waited for a burst, its next messages aged into the catch-up class | A message older than 600 ms waits for no burst | One robot was 2.6 s late for 25 s. Gone, together with a cap of 300 ms on the interval. |

| Longest healthy delay in the simulator, seeds 1 to 3 | `faults.yaml` | `flat.yaml` |
|---|---|---|
| Before | 2.10, 3.24, 2.97 s | 2.54, 2.15, 2.50 s |
| After | 2.35, 1.68, 1.79 s | 1.88, 1.43, 2.21 s |
| After, without nodes that started in the last 4 s | at most 1.71 s | about 1.3 s; 1.69 s if robots at that time count |

Open: the worst samples are a node's own recovery. A node counts as healthy 2 s after its start, but may grant only its spare
shares for 3 s, and a wiped robot or a restarted relay has a megabyte to fetch. A third share at the start would raise a robot's
rate by about 75%, but leave none for a replacement relay. It was not tried.

**Real processes did not pass.** The runs had 16 cores of a machine with a load average of 100 to 290, on which a synchronous
write of 4 KiB took 4 to 9 ms. The busiest sender publishes serially about 33 times a second, and its queue grew.

| Run | Longest healthy delay | Of which acceptance | Violations |
|---|---|---|---|
| `faults.yaml`, seed 1 | 14.6 s | 14.4 s | 0 |
| `faults.yaml`, seed 2 | 11.6 s | 11.5 s | 0 |
| `faults.yaml`, seed 3 | unbounded | over 80 s | 14; the 10 listed are publishes that were unanswered at the end |
| `slow-radio.yaml` | 1.55 s; closure p99 1.23 s, limit 0.5 s | 1.04 s | 0 |

By my mistake a second fleet of 383 processes ran during the last 70 s of seed 3 and most of `slow-radio.yaml`, so those two rows
say nothing about the product. A repetition of seed 3 had 40% steal time, fell behind, and was stopped. In the simulator,
`slow-radio.yaml` has a closure p99 of 287, 325 and 317 ms. Overload is the likely cause in seeds 1 and 2 as well, but no run on an idle machine has shown that. In seeds 1 and 2 notices also took 3.0 and 2.8 s at
the time at which the wiped robots catch up, with little of it in acceptance.

## Review of changed tests

| Change | Verdict |
|---|---|
| `TestClosuresOvertakeBulkData` pools 12 seeds | Weaker: seed 1 alone gave 70.5 ms against the limit of 70 ms. Its own assertion is restored. The delay window now allows 20 ms of jitter instead of 30 ms, which gives 59.1 ms instead of 64.7 ms at the later commit, and 63.9 ms instead of 66.9 ms pooled. |
| Credit windows | As strict: exact values of the new policy and one more case. The invariant test is unchanged. |
| Cold start | Stricter on clearance, with four clock skews. "Expired after the outage" became "expired after the retention", since retention does not count an outage. |
| Forced recovery | Stricter: the old closure is never clear again. |
| A gap notice may start directly after the cursor | Weaker than its reason needs: a sender's first line could start at sequence 1 whatever its targets. It now needs a previous line, and has a test. The rest is needed, because an inbox cuts a range at its cursor. |
| Incomplete blocks | Stricter about the bytes that survive. The wait is 1 s longer, so complete blocks are no longer checked after 1 s in this test. |

The two window tests in `internal/transport/credit` changed again with the policy above, and that change has had no independent review.

## Review of the capacity test's allowance

Commit 6e5dfb4 raised the heap allowance of `TestPublishesAreRefusedBeforeTheirMemoryExceedsTheLimit` from 8 to 10 MiB for the
audit log. A model review measured the test, which accepts 29,960 messages at a limit of 32 MiB in each row.

| Commit | Heap growth | Allowance | Slack | Undetected bytes per message |
|---|---|---|---|---|
| Before 6e5dfb4 | 39.73 MiB | 8 MiB | 0.27 MiB | 9 |
| 6e5dfb4 | 40.80 MiB | 10 MiB | 1.20 MiB | 42 |
| After the review | 40.88 MiB | 9.125 MiB | 0.25 MiB | 9 |

Verdict: not kept. The audit log costs 1.07 MiB, so half of the raise was slack, worth about 3% of a gateway's message memory.
The allowance now grows only by the audit log's share. The test does not assert the 512 MiB bound, before or after:
`BenchmarkFullGateway` reports that figure, and was not run for this review.

## Review of the voters' condensed receipts and of two window tests

A model review covered both changes.

**a4b495c (condenser): correct, and as strict.** Without it, a synthetic record with `disk_full` on the leader charges the leader's
4.7 s to a healthy voter that confirmed after 30 ms. The fix only splits classes, so each voter keeps its own time.
`TestCondensedRecordsKeepTheDelayOfEachVoterDuringALeaderFault` fails without it, and checks that a healthy voter at 3 s or 6 s is
reported with that delay. The cluster run's records were not examined, so its 4.7 s is explained but not measured again.

**a74cf86, b93286f, e545ca2 (`internal/transport/credit`): the leaf test is as strict; the relay test had one gap, now closed.** The leaf test
still compares exact values, at more steps. Its large window fell from 47,104 to 43,520 bytes. A relay that is not busy now gets
an eighth to a sixth of the buffer instead of at least half, as `docs/reference/link-protocol.md` specifies. But the relay test sent each BLOCKED
twice, so a single report was no longer checked. Of 10 mutants, 2 survived the two tests: "the first report causes no rebalancing"
and "one report marks the sender busy". With a new assertion for a single report, all 10 are detected.

## `faults.yaml` on real processes (853b711)

All six runs had 0 violations. The largest healthy delay for seeds 1, 2 and 3 was 3.25, 2.03 and 4.89 s on 4 machines, and 2.47, 2.03 and 4.70 s on 5 machines with spread gateways. The 3.25 s run failed at a CPU load of 0.72. Both runs of seed 3 failed, which we attribute to the condenser defect fixed in a4b495c. The records of the rerun after that fix were not collected, so three passing seeds remain to be shown.

## Ready without another site's safety messages

A relay that had started counted a site as unreachable after 5 s without progress. With the WAN cut, a power cut of the site and a
wiped robot, the robot was ready without a message that it had confirmed before, through each of the four relays of the test.
`Load` also dropped the withheld messages of a feed that did not reach them yet.

| Option | Result |
|---|---|
| Wait for every site | One unreachable site stops every robot of the fleet after a power cut. Rejected. |
| Commit each remote safety message in the target site's ledger | A Raft round for each message and site, and a new kind of feed record that released relays reject. Not built. |
| Store the remote feeds on the gateways | It would also deliver without the WAN. But up to 500,000 records are read at each start, and a restored feed looks complete although the origin has more, which needs a new acknowledgement. Not built. |
| A stored summary on each relay, without gossip | A wiped relay knows nothing, and its devices become ready. |
| **A stored summary, which neighbors exchange** | Chosen. It is the last unexpired safety message of each sender for each member, the same structure as the tombstones, with the feed's watermark. |

- One rule replaces the withheld lists: a summary applies while the loaded feed is behind its watermark.
- A released relay closes a link on an unknown message, so summaries are sent only on request. The request is a Subscribe with an
  empty origin, which a released relay ignores.
- A summary is durable, so a ledger that was wiped and restarted in an earlier epoch would have kept robots unready for good. The
  summary is now evidence of lost history, like a feed.
- Receipts do not wait for the summary's sync. That would put a relay's disk into the path of every remote closure, to cover a
  power cut of all relays within one sync of the arrival.
- Not solvable: a message that never reached the site. Only waiting for every site could cover it.

## Waiting publishes

Bodies were bounded at 24 MiB for each priority, but a request costs about 40 KiB beside its body. That allowed 24,000 waiting
publishes of 1 KiB, and any number of empty ones. A leader reached 938 MiB (`user-paths.md`).

| Option | Result |
|---|---|
| Charge 40 KiB to the upload budget | It is charged after authentication, which waits for the core's lock, so a slow core still collects requests without a bound |
| One count for each priority | Publishes for a cut-off site wait 5 s each, so 200 a second would make the gateway refuse its own site's closures |
| **Counts by priority and by site, taken after the token's signature is checked** | Chosen |
| A 429 when too many publishes are in their `wait` | It would refuse a closure because earlier ones are unconfirmed. The message is accepted instead, and its wait ends at once. |

Above 1,024 publishes a second to one gateway, the burst after an election now gets some 429s, which the client retries elsewhere.

## One device can void inherited positions

Kept. A device that holds a message which the ledger lacks is in one of two states that the ledger cannot tell apart: it is faulty, or it is
the only witness of a lost history, because the message targeted only it or only it kept its disk.

| Option | Counterexample |
|---|---|
| Require two devices, or a relay | All voters are restored from a backup, the relays restart, and one robot has a lost "reopen". The old closure and positions clear the zone. |
| Believe robots of the site only | The only witness is a scanner, or a device of another site. |
| Void for a limited time until a second witness appears | The same false clear, later. |
| Let the device prove its message with a signature of the ledger | Offers of wire format v1 carry none, and the format is frozen. |

The device only states what it holds, so it speaks for itself. The effect is "not clear" until positions and closures are sent again, once for each cold start.
