# The cost of a commit round

## Problem

On a cut-down `site.yaml` with real processes, a follower used 470 ms of CPU per second, a gateway that does not vote 215, and the leader 716.
Over a third of the leader's profile was system calls. Each frame of urgent receipts was its own entry, and each entry cost every voter a
sync and two exchanges: the append, and an empty append with the new commit index.

## Rounds

`site.yaml` for 20 s in the simulator, with temporary counters in `consensus`. Messages and syncs are per second, summed over 5 voters.
Each row adds one change.

| Change | Messages | Syncs | Entries | Closure p50, ms | p99 without radio loss |
|---|---|---|---|---|---|
| Before | 25,723 | 7,244 | 1,483 | 52.7 | 83.7 |
| An empty append waits 10 ms for the next real one | 13,071 | 7,256 | 1,482 | 52.7 | 84.8 |
| Urgent facts wait for the commit of earlier ones, or join a publish | 4,731 | 2,079 | 521 | 53.4 | 86.4 |
| A watch starts with the next commit, not with a read | 3,555 | 2,074 | 520 | 53.4 | 84.9 |
| Ordinary facts are merged, and committed every 20 to 40 ms | 3,589 | 2,078 | 527 | 53.3 | 88.0 |

Acceptance stays at p50 3.4 ms and p99 6.7 ms. The last row saves applying and notifying, not rounds, and adds 5 ms to `broadcast_p50_ms`.
With 1% radio loss, closure p99 after the fourth row was higher in all of 7 seeds, by 2 to 21 ms (mean 7.7), where seeds differ
by up to 30 ms. The runs without loss explain only 1 to 4 ms of that.

**Real processes gain much less than the counts suggest.** With 8 gateways and 105 devices on 6 shared cores, the first four rows lowered
the gateways' CPU from 2,660, 3,011, 3,322, 3,484 and 3,469 ms/s to 2,504, 2,930, 3,090, 3,286 and 3,211 in adjacent runs: about 6%.
Latency followed the machine's other load (acceptance p99 from 21 to 363 ms) and shows no difference. The likely reason is that a busy gateway already
handles many messages per wake-up and many entries per sync, which the simulator's instant CPU does not.

**Failed:** dropping the empty appends altogether. A follower's lower clock continues from the instant at which it applies a command, so expiry after a
leader change was up to one heartbeat later, and `TestLedgerTimeIgnoresWallClocksAcrossALeaderChange` failed. Holding them for 10 ms also leaves Raft's probes intact.

**Rejected:** at least 6 ms between two rounds of urgent facts. In three alternating pairs of real runs it saved 3 to 4% of the gateways' CPU, and
closure p50 rose by 0.1 to 3.6 ms.

Not built: answering a watch before the receipts are committed, because another gateway could then report an earlier state; and
replicating at once only to a majority, which would make the slowest of those followers set every commit.

## Applying facts

Devices confirm in bursts that end at different messages, so one command had many overlapping facts, and each rewrote every message in its range.
One sweep inside the state machine would have changed the number of audit events that a stored command yields. The leader instead splits
the facts into disjoint ranges, in the same format.

| `BenchmarkBurstReceipts` | µs, 300 iterations | µs, 2,000 iterations |
|---|---|---|
| Before | 509 to 645 | 1,252 to 1,261 |
| Disjoint ranges, and one result for consecutive messages with equal receipts | 252 to 275 | 829 |
| Old blocks join their common summary 12 at a time | | 153 to 164 |

The middle row grew with the number of messages. Each block that joined the common summary still had stale members, which sent the leader through
all blocks again. The first benchmark, with one fact at a time, had hidden that.

## Streams

An event stream got a reply for each change of `applied`, even at the level `delivered`, where it ignores them. The leader now skips those, and
reports the progress of messages that are not `safety` every 50 ms. Neither was measured by itself.

## Searching a block

At a site of 1,500 nodes, `scanItems` took 15% of the leader's time. We gave items their sequence as an offset, and tested the shared target
set before the receipts. **That gained nothing measurable and was reverted** (697 and 706 of 8,000 samples on slow machines): the cost is the one load of each entry, for
`applied` facts, which each name one device and reach back over several seconds of messages.
