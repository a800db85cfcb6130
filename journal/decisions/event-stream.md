# The event stream of a site

## Problem

An integrator could follow one sender or the zones, but not a whole site, and no stream but a sender's could resume. The audit log already numbers
events in the replicated state, and every voter has it. It lacked outcomes and most refusals, and each read wrote and synced the pending events and scanned the open file.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How is an outcome recorded once? | Each change compares the outcome before and after. A confirmation without refusals uses `completedAt`, so the usual path evaluates nothing more. | A flag in `progress`: it would grow from 48 to 64 bytes, and need a place in snapshots and exports |
| Which refusals? | Those of devices, for every message | Also expiry and removal: one absent robot in each of 60 sites would add 9,000 events a second at 150 messages/s, and a removal one event for each retained message |
| How does a reader get new events? | It polls one voter every 200 ms, which answers from its last 2,048 to 4,096 events in memory. They are committed, so no file needs them first. | A watch on the leader: it needs a queue for each reader, and a second path for a reader that falls behind |
| A voter that lags or is cut off | Every 2 s the stream reads the leader's head, and takes what it lacks from any voter | |
| A voter that does not answer | A 503 while the leader counts it as reachable | The export's gap: a busy voter would make a durable reader skip events for good |
| A cursor of a lost history | The first event of each epoch names its predecessor, and passes every filter at the voter. A predecessor before the cursor proves a branch. | Comparing with the head: the next history's positions are higher |
| The ID of a gap | None, only a cursor | Its cursor can equal an event's ID, and a reader that drops repeated IDs would drop the gap |

## Cost

150,000 publishes of three senders went through one log in memory, with and without an outcome each, written every 750 messages.
An outcome adds 5.6 bytes (counted) to the 36 of a publish, which is 12 GiB in 180 days at 150 messages/s. It adds 5 to 7 µs of CPU on each voter
(on a shared machine), or 0.1% of a core at that rate.

`BenchmarkBackup` times the command. One run on a saturated shared machine, before the command buffered its output:

| Events in the log | `--after now` | Default kinds | `--kind all --json` |
|---|---|---|---|
| 395 | 24 ms | 23 ms | 33 ms |
| 163,784 | 24 ms | 0.8 s | 11 s |

Without a cursor the voter decodes the whole log, since no file has an index of kinds.

## Not built

- One stream for several sites. Its cursor would have a position for each, and a silent site must not stop the others.
- Outcomes at the level `applied`.
- A device that refuses every message adds an event for each, and its refusals of archived messages now read their pages.

## Changed checks

| Test | Now |
|---|---|
| `TestSpecificationCheckFindsEachKindOfDisagreement` | `sender` is no longer required, so the case of a missing required parameter uses `zone` of a clearance stream. The check skips the `id` line of an event. |
| `TestEveryVoterDerivesTheSameAuditEvents` | It also expects the two outcomes. |
