# The audit log and the dashboard's freshness

## Problem

The ledger forgets a message 15 minutes after its retention, and a clearance is a read that leaves no trace. An investigation
needs both for 180 days, after the loss of a gateway, at no cost to closure latency.

## Where events come from

| Option | Verdict |
|---|---|
| The API gateway logs what it serves | It sees no receipts, and its log dies with it. |
| The leader writes, and ships files to the others | A second replication protocol, with a window of loss at each change of leader |
| Keep the Raft log for 180 days | It holds inline payloads, and a query would replay the state machine from a snapshot. |
| **Every voter derives events when it applies an entry** | Chosen: no traffic, and no sync on the commit path. |

Raft indexes cannot show a gap, because most entries yield no event and a cold start may reuse an index. So the state machine
numbers events within each epoch, and the first event of an epoch names the last of the previous one. One counter gives
deduplication of the replay after a restart, merging, and exact gaps. The price: the set of derived events is part of the state
machine, so a version that derives more must introduce them through a command.

The core only appends a struct. A job encodes, compresses and syncs every 5 s. That delay loses nothing, because
`PrepareCompaction` flushes first, and so each event is always in the audit files or in the Raft log.

A wiped voter does not copy old events from the others. Three successive replacements therefore lose a period, which an export
reports. Backfill is the next step if that matters.

## Clearance

| Option | Verdict |
|---|---|
| Answer, then propose | The leader can fail in between, and then the one decision that matters is missing. |
| Commit every result first | Doubles the latency of every answer, and a stream would starve while robots keep moving. |
| **Commit only a transition to clear first** | Chosen. The rest is proposed without waiting, and heartbeats not at all. |

After the commit the leader evaluates again, so the answer is as fresh as before; the commit itself proves its leadership. A
decision holds the robots in the zone, the blockers and the overrides, so `audit explain` needs no replay of positions, only the
events of one message. Each sealed file ends with the range of messages that it names for each sender, so that query skips the others.

## Cost

Measured on 16 cores that were shared with other work (load average 40 to 80), with old and new alternating.

| Measurement | Without | With |
|---|---|---|
| Simulator, `small.yaml`, closure p50 in ms, seeds 1-4 | 45.3, 45.8, 45.5, 45.3 | 45.4, 45.8, 45.3, 45.1 |
| The same, p99 | 67.1, 63.9, 125.8, 61.0 | 67.1, 59.5, 125.7, 61.8 |
| Real processes, `small.yaml`, closure p99 in ms | 1268, 163, 111 | 2952, 147, 571 |
| The same, CPU seconds of all nodes | 20.7, 25.9, 25.6 | 18.4, 28.0, 21.7 |
| One clear answer over HTTP, p50 in ms (fsync 1 ms) | 4.8, 3.3, 4.2 | 9.1, 6.9, 9.3 |
| The same, p99 | 10.3, 7.6, 11.7 | 21.2, 12.9, 22.2 |
| `BenchmarkConfirmedClosure`: 629 robots in 17 facts, µs in the core, without and with receipt events | 231, 272, 222 | 314, 254, 379 |

The real runs vary tenfold with the other load, so they neither show nor exclude a difference. The first run with the log missed
`max_healthy_delay` (3.3 s against 2 s); no run had a violation. They need repeating on a quiet machine. The simulator has no
such noise, but does not model CPU time.

- CPU: about 4 µs per event in the core, and 4.7 to 5.5 µs in the job (`BenchmarkWrite`). 1,000 events per second cost 1% of a core.
- Disk: 35 bytes per event when each receipt has 25 random members of 633. `small.yaml` (223 publishes, 250 clearances) wrote 32 KB
  for one copy of its three ledgers, or 145 bytes per publish with everything included.
- Memory: 0.3 to 1.4 MB more on a gateway, mostly the compressor. The engine's capacity test had under 0.5 MB to spare, and its
  allowance grew from 8 to 10 MiB; a review cut that to 9.125 MiB ([hardening](hardening.md)).

Not measured: events per closure in a site of 633 devices. At worst it is two for each robot, and then a site with the benchmark's
peak traffic around the clock exceeds the default 32 GiB before 180 days. That is reported, not silent. Merging the `applied`
receipts of one second into one event would be the first saving.

## The dashboard's "clear"

Counting `valid_for_ms` from an event's arrival is wrong in a browser: a frozen tab or a stalled proxy delivers old events
that look new. Polling would be safe, since validity could run from each request, but every poll would be an audit event and a commit.
So clearance events carry `elapsed_ms`, and the page counts from its own request plus that, which is never later than the moment at
which the event was written. No clocks are compared. `TestDelayedClearanceEventsNeverShowClear` delays each event by 1.2 s.

Screenshots showed three defects that the assertions had missed: a font ligature turned `9x4` in an ID into `9×4`, device names
wrapped at their hyphens, and the banner did not name the site, though zone names repeat between sites.

## Growth during the soak

Gateways' disks grew by 16 MB between the soak's two windows. These are the files of all 8 gateways in MB, in a simulated soak with 75 devices and the full publish rate.

| Files | Minute 4 | Minute 8 | Minute 11 |
|---|---|---|---|
| Payloads | 668 | 604 | 588 |
| Raft log and snapshots | 52 | 49 | 59 |
| The gateways' own inboxes | 11 | 21 | 26 |
| Audit, 180 days | 14.5 | 29.3 | 40.7 |
| Audit, 3 minutes | 10.6 | 16.6 | 27.9 |
| Audit, 3 minutes, with the second fix | 10.6 | 9.7 | 13.1 |

An inbox grows by 0.4 MB per minute until its segment of 15 to 23 MiB is full, and is then deleted. The audit log had two defects.

- A file was sealed only after a day or 4 MiB, so a short retention had no effect. It is now also sealed after an eighth of the retention.
- The soak sets the leader's clock a day ahead for 10 s. The file with those times was never old enough, and the files behind it waited too.
  It now expires with the next file. Letting any later file's age count was rejected: a clock that jumps back would delete the whole log.

**Failed:** a stronger zstd level saved 4% (3.40 to 3.27 MB per minute on five voters). Digests, which do not compress, are 40% of the log.
