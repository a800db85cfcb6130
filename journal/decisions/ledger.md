# The site ledger

Numbers come from `go test -run xxx -bench . ./internal/ledger` on an AMD EPYC with 32 virtual cores that was running other
builds, with 60 sites of 633 members. Unless a range is given, each is a single run.

## Cumulative receipts

**Problem.** Devices claim `[1, n]` again and again, a sender may have 540,000 retained messages, and one dead robot keeps every
one of them pending. The cost of a fact has to follow what is new in it.

| Option | Result |
|---|---|
| Visit every message in the range | 17 to 19 ms per repeated fact at 540,000 messages, 2.7 to 4.0 µs at 1,000 (three runs) |
| A watermark per (sender, site, member) | Not built. A member that missed one expired message can still send a late receipt, so its watermark stays there until the purge and its claims scan everything after it. It also needs a table of senders times members. |
| **Blocks of 128 messages, each with the union of its open members** | 9 to 13 µs at 540,000 messages, 0.13 to 0.18 µs at 1,000 (three runs, alternating with the first row) |

Blocks now have 32 messages, and all old blocks share one more summary: 0.27 µs at 540,000 messages ([rounds](ledger-rounds.md)).
The dead robot is in every union but in no claim, so it costs nothing.
The leader runs the same search before it proposes, and proposes only the members and
sequences that change something, so repeated facts never reach the log. No fact is stored, so none can confirm a later message.

## Memory and snapshots

The state of one message in one site lists exceptions only (who has not confirmed, who is refused) and is immutable. A direct-mapped
cache shares equal values. Immutability also makes a snapshot a copy of pointers, and lets a watch compute a delta from the pointer
that it last reported.

| Finished message, one robot missing per site | Without sharing | With sharing |
|---|---|---|
| One target site | 767 B | 523 B |
| 60 target sites | 24,030 B | 9,626 B |

With sharing, half of a fleet-wide message is its 60 feed records. The rosters of 60 sites take 7.7 MB. Capturing a snapshot of
100,000 messages occupies the core for 3.9 ms; writing it takes 43 ms in a job, at 160 B per message. A publish to 38,000 targets takes
58 µs, with encoding and decoding of the command, and its status 12 µs.

The figures and defaults of this section are those before [the hour of retention](#an-hour-of-retention).

**Wrong first guess:** a limit on the number of messages bounds memory. A fleet-wide message is 18 times as large as a local one, so
`Limits.MaxMessageMemoryBytes` now bounds an estimate as well. The default admits about 317,000 single-site or 17,000 fleet-wide
messages below the safety reserve, retained and history together. A site that sustains more than 18 fleet-wide messages a second needs
a shorter `History` than 15 minutes, or a higher limit.

## An hour of retention

**Problem.** 150 messages a second with 1 h of retention and 15 min of history are 675,000 messages. A publish got a 507 at about
190,000, and the engine's `BenchmarkFullGateway` held 323 MiB at 239,000. No single table was at fault, and inline payloads and the Raft log were
bounded already. These are the sizes of the allocations for one message:

| Holder | Before | After | Change |
|---|---|---|---|
| Ledger entry, progress, delivery and feed record | 416 | 208 | Sender, epoch, texts, targets and terms are shared values. The first site's record is inside the entry. Counts are computed. |
| Idempotency keys and payloads by digest | about 115 | about 25 | `hashindex` stores one pointer, where a Go map stores the key again |
| Blob, extent list and extent | 200 | 64 | A blob outside the cache drops everything but its log record |
| Log record, relay entry, and a pointer in each table | about 170 | about 170 | None |
| A follower's second copy of each record | 208 | 0 | The leader's push arrives before the follower applies the entry. The relay now swaps its copy for the ledger's. |

The parts were not measured one by one. Together, the benchmark holds 331 MiB at 720,000 messages (with the robot as the only target, where it
had also targeted the gateway's unread inbox), and `BenchmarkMemory` gives 289 B instead of 523 B for the ledger alone.

Not built: encoding old messages into blocks without pointers, or moving them to disk. It would save about half again and most of the
collector's work, but the relay and the transfers hold pointers to records and blobs.

**A trap.** Lowering the constants of the memory estimate would have changed the result of stored commands: a replay would accept a publish that was
refused, and shift every later sequence number. The old formula therefore stays as the replicated *weight*. The leader alone
uses the real estimate, and sends its weight plus its free memory as the limit. That also lets the estimate depend on what the interner holds.

**Restarts needed more than the steady state.** Peak resident MiB in `BenchmarkFullHour`, one or two runs for each step, with the last column sampled every 5 s until the last row:

| Step | Outage, then a snapshot | Empty disk | Leader that serves them |
|---|---|---|---|
| Compact messages, and a restore that shares unchanged ones (`GOMEMLIMIT` 448 MiB) | 521 to 530 | 632 | about 520 |
| No assembly for a blob without bytes; limit 480 MiB | 560 | 579 | about 524 |
| A 16-byte queue element for each missing payload; tables reserved on restore; limit 464 MiB | 519 | 495 | about 555 |
| Reused snapshot buffers, and queues that double | 510 to 529 (three runs) | 478 to 484 | 474 to 504, or 938 after [an overload](../measurements/user-paths.md) |

Wrong guess: that the leader's peak was live data. It allocated 780 MB to send a snapshot of 110 MB, most of it because a link's
buffer grew by a quarter at a time for each batch, and the collector fell behind.

## Two clocks

**Problem.** Expiry must never be early, and clearance must never last too long. One committed clock cannot do both, because a new
leader does not know how long ago the last command was stamped.

- The *lower* clock drives expiry. A follower continues it from the instant at which it applied the last command, which is after the
  stamp. Retention starts at the first stamp made after the leader applied the publish, so a slow commit cannot shorten it. An idle ledger
  with messages commits one stamp every 30 s, which bounds what a cold start loses beyond the outage.
- The *upper* clock drives clearance: the end of retention, the position TTL and immobilizations. A follower asks the leader for it and
  counts from the instant at which it asked. With wall clocks an hour off in either direction, a test sees clearance end on time and
  expiry follow within 100 ms, across a leader change.

Rejected: wall clocks at every leader change, where skew decides safety; and ending all clearances at a leader change, where one
gateway failure stalls every door until the closures are published again.

After a cold start no monotonic clock spans the outage. The upper clock then advances by the wall-clock difference plus 1 s. If that is
less than the monotonic time known to have passed, every existing deadline counts as passed. **Limit:** a wall clock that was set back
by less than the length of a whole-site outage is not detected, and clearance can then last too long by that amount.

## Details of the clearance rules

- Only the classes in `Limits.RobotClasses` block. Counting every positioned member would let a scanner, which has a zone for
  selectors, block each closure that was sent to robots.
- A position with no zones is *unknown* and blocks every zone. Reading it as "outside every zone" would turn an empty field from a
  faulty feed into a clear zone. A robot that leaves the floor goes to a declared zone such as a workshop.
- A batch renews the TTL if it has a `ttl` or a `source_sequence`, or is empty. An operator who moves one robot does not revive a dead feed.
- A removed robot blocks until it is positioned elsewhere or its name is enrolled again.
- A device that keeps running while the ledger loses its registration does not register again. If it has not registered in the
  current epoch, the ledger adopts the higher incarnation in its facts and withdraws its earlier confirmations.
- **Limit:** if every voter loses its disk and the roster never changed, nothing shows the loss, and positions return to those of the
  genesis roster until the feed sends them again. A newer roster from gossip, or a forced recovery, invalidates them.

## Genesis through the log

Replicas start empty, and the first leader commits each genesis roster before the first epoch. Starting from the configuration would
have been shorter, but a gateway that joins later has newer rosters on disk and would replay the log to a different state.
