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

The dead robot is in every union but in no claim, so it costs nothing. The cost is still linear, in blocks; a second level would
remove that, and 13 µs did not justify it. The leader runs the same search before it proposes, and proposes only the members and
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

**Wrong first guess:** a limit on the number of messages bounds memory. A fleet-wide message is 18 times as large as a local one, so
`Limits.MaxMessageMemoryBytes` now bounds an estimate as well. The default admits about 317,000 single-site or 17,000 fleet-wide
messages below the safety reserve, retained and history together. A site that sustains more than 18 fleet-wide messages a second needs
a shorter `History` than 15 minutes, or a higher limit.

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

## Clearance rules that the design left open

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
