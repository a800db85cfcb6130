# History on disk

## Problem

A ledger kept each message in the heap for its retention and history, 75 minutes by default. A message to 60 sites took 9.4 KB: a delivery,
receipts and two feed records for each site. The default memory limit therefore sustained 8 such messages a second. The target is 150, or
675,000 messages, with 5% of the members absent, in 512 MiB. Every snapshot, restart and catch-up also processed all of them.

With absent members no message ever settles. A design that moves only settled messages would move nothing.

## Options

| Option | Result |
|---|---|
| Pebble | Not built. It has its own goroutines, timers and compactions, so a seed would no longer reproduce a run. Its files would differ between voters, so a catch-up would need a scan. A returning device would rewrite one value for each message. |
| Compact messages, all in memory | Not built. Memory, snapshots and restarts would still grow with the whole history. |
| Pages that include the receipts | Not built. A receipt of a returning device would read and rewrite every page, ahead of the closures in the log. |
| Immutable pages, and receipts as ranges in memory | Chosen. |

## Design

- **Archival is a replicated command.** Once recent messages exceed `message_cache`, the leader names up to 64 that are at least 2 s old. Every
  voter builds the same pages of 256 messages, and a page's ID is its hash. Changing a page, as an expiry does, produces a new one.
- **Receipts are runs** of sequences for each sender and site. An absent device splits no run, and its return changes one. A page is read only if
  its summary shows an undecided outcome, an audited message or a watch.
- **A message that can clear a zone is never archived.** Neither is a backlog in progress. So no clearance depends on a page.
- **A snapshot names pages.** They are synced before it, and a voter fetches only those that it lacks. A read checks the hash. A voter with an
  unreadable page stops answering and reopens as if its disk were empty, which reuses the rules for a wiped voter.
- **Feeds are pages too**, of up to 1,024 records at about one byte each, since a record refers to its message. A relay pages its copies of feeds,
  and indexes a message in 32 bytes.
- **The core does no I/O for a new message or its receipts.** Pages for expiry, purges and queries are read ahead in a job.

Three more costs of a start grew with the history, and appeared only on real gateways:

| Cost | Change |
|---|---|
| The payload store read every segment | A closed segment has an index file. A job verifies the content later. |
| Every relay copied the whole feed after a cold start of its origin | A relay keeps its copy if the feed's running hash matches. |
| Loading a feed into the relay's index blocked the core | It runs in slices. |

## Wrong guesses

- The sliced copy of a feed restarted at each purge. With a full history it never ended. Cursors now survive purges.
- A feed was sealed only when a record was appended, so an idle feed kept its messages in memory. Sealing all 60 in one command then stalled
  the core, so page lengths differ between feeds.
- After a migration the released, large snapshot stayed until the log had grown as much. A cold start took 15 s. A state that has shrunk now forces a snapshot.
- A purge read every record since the previous one. For the first purge that is a whole retention in 60 feeds: 4.3 s, which the benchmark hid by
  reporting only its last minutes. A page now records whether it has any expiry, and the longest purge takes 46 ms.
- After a power cut the ledger was not the last to recover. It had a leader after 3.4 s, but robots stayed on other sites' gateways, which lacked the feed,
  until 6.4 s. They now return as soon as a relay of their own site answers.
- The API reports a voter as recovering until it also has every payload and audit event. It votes earlier, and now logs that.

## Checks

`TestArchivingChangesNoAnswer` applies random commands to a model, a ledger that archives and one that does not, and compares their answers.
Two of three random simulations use a `message_cache` of 1 or 16 KiB, so crashes, failed syncs, unreadable sectors, wipes and rollbacks hit pages.
Of 8 planted defects the tests found 6. The other two got tests.

On three real gateways:

- The released binary's data with 600,000 messages was upgraded one gateway at a time under load. No publish failed or took over 300 ms, and the
  peak was 476 MiB. All 64,000 sampled IDs were present after a cold start.
- All voters lost power twice under load, with unsynced writes dropped. None of 85,948 and 464,877 acknowledged IDs was missing.

## Measurements

`BenchmarkHistory` in `e2e` enrolls 37,980 members of 60 sites. 12 gateways and 15 robots run on one 8-core virtual machine, and all other members
are absent. One site sends 150 fleet-wide messages and 30 closures a second. No run had a refusal, and no gateway exceeded 480 MiB.
Each row is a later build than the one above.

| History | Closure p99 in ms: first minute, later | Votes after a restart, a 90 s outage, a wipe | Closures after a power cut |
|---|---|---|---|
| 67 minutes in real time, so no purge | 25.3, 18.1 | | |
| 675,000 prefilled | 22.7, 25.1 | | |
| The same | 18.4, 23.3 | | 7.6 s |
| The same | 19.7, 26.4 | 3.6, 6.3, 10.7 s | 7.4 s |
| The same, two runs | 10.7, 115; and 18.8, 42.0 | 4.4, 6.1, 12.6 s; and 4.5, 5.7, 12.6 s | 8.5 s; and 6.9 s |
| The same | 18.7, 31.1 | 4.1, 4.7, 12.2 s | 4.5 s |

- The target of 3 s for a restart is missed. Opening the files takes 1.9 s, and the rest is shared by the log's replay and the relay's index.
  With a nearly empty ledger a restart takes 0.9 s, and a power cut 1.2 s.
- The target of a p99 within 10% is met only by the run in real time, whose minutes vary from 11.9 to 23.7 ms without a trend. The figures 42.0 and 31.1
  cover only the minute after the prefill. The run with 115 ms had 20.0 to 21.4 for eight minutes, and then 501 and 163 while it purged the prefill at 1,700 messages a second.
  A purge is bounded by a period of expiries and not by their count. Pacing it by count was not tried.
- `BenchmarkFullHistory` in `internal/ledger` has 5% of the members absent. 675,002 messages take 720 runs, 134 MiB of heap and a snapshot of 4.6 MiB.

| Microseconds in the ledger, 5 alternating runs on a loaded machine | Before | After |
|---|---|---|
| A publish to 60 sites | 72 to 107 | 61 to 79 |
| A publish to one site | 25 to 44 | 14 to 23 |
| Receipts, one member at a time | 1,008 to 1,605 | 598 to 769 |
| Receipts in bursts | 185 to 230 | 177 to 226 |

## What still grows

A retained message still takes about 230 bytes of heap: 27 for its key's prefix, 32 to 48 in the relay's index and 140 for its payload's
location. On disk, the first would add a read to every publish with a key, and the others to every offer. The default limit therefore sustains
about 240 messages a second. A message with a site that is not yet resolved stays in memory.
