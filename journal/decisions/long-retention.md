# Long retention

## Problem

A site answered 507 after 1.9 h at 150 messages a second, and a power cut with that history cost 30 s. The target is 72 h, or 39 million messages,
in 512 MiB and with a start of 10 s. [History on disk](history-on-disk.md) had left about 320 bytes of memory for each message, and a start that visited each one four times.

## What grew

| Structure | Before, bytes a message | Now | Work at a start |
|---|---|---|---|
| The ledger's keys | 27 | 2: a Bloom filter over immutable buckets (`hashpages`) | Reads the filters |
| Its page summaries, and each sender's spans | 2.7 with 10 senders | 0.8 beyond 2 million messages | Reads one summary page for 16,384 messages; it read every page |
| The location of a payload | 140 | 2.4: the same index, over blocks of 1,024 locations | Loaded while the gateway serves |
| Reference counts of payloads | In the location | Runs of equal counts in each block | Counted while it serves; deletion is held meanwhile |
| A voter's set of its digests | About 12 | At most 262,144 prefixes | |
| The relay's index | 32 to 48, and each distinct audience | 0.2 to 1: pages, with the union of their targets | From the checkpoint |
| The relay's copy of a feed | 0.2 | The same | From the checkpoint, for a voter's own feed |
| The page stores' tables | In the rows above | The same | Reads index files; it hashed every page |
| Receipts of an absent device | One run for each sender | The same | |
| Missing payloads after a wipe or a WAN cut | 170 | At most 32,768 wait | |
| Scans of all pages at each expiry and purge | | Deadlines for each group of pages | |

## Options

| Question | Chosen | Rejected, and why; none of these was built |
|---|---|---|
| Lookup by hash | Runs by message number, each with a filter in memory. Nothing is merged or rewritten. | No filter: each new key reads the disk, and so does each closure with a key. A hash table in a file: a start makes random writes, and a torn one accepts a duplicate. A table of fingerprints in memory: 3.3 to 4.5 bytes. |
| Which payloads are live | Reference counts, as before, rebuilt after a start | Stored counts: they must agree with three owners after any crash. Mark and sweep: the disk is freed a whole pass later. Payloads inside pages: a gateway stores each twice, and a wiped voter fetches 37 GiB before it votes. |
| A pointer to an evicted payload | It forwards to the present `Blob` | Pins: every holder would have to release one |
| The relay after a start | A checkpoint that the hash of the ledger's feed verifies | Trusting the disk: it may be restored. Serving the newest records first: a device's last message may be anywhere. |
| An unreadable page of the index | It stands for retained `safety` messages until the feed is copied again | A panic through the sessions, which would leave them half changed |

## Wrong guesses

- Eviction and compaction undid each other in an endless loop: a block was dissolved for a compaction, and evicted again before that began. A chosen segment is now never detached.
- The copy of the feed was to run beside the checkpoint's verification, in case that failed. With free CPU time it always won. It now waits up to 10 s.
- Only full segments can be evicted, and one holds 250,000 payloads of 8 bytes. A gateway with a limit of 32 MiB took 63. A segment now also ends at a count.
- The checkpoint worked in every small test, and was dropped at 8 million messages. While no message has expired, each change of a lease purged the feed to 4,096 records before its head. That purge now keeps a quarter of the messages' count.
- A payload that a start found late was merged with its retained, empty copy only after a minute.

## Measurements

`BenchmarkLongRetention` in `internal/node/relayrole` fills one gateway in virtual time, on real files: 10 senders, payloads of 8 bytes, a key for each message, and an absent robot as the only target.
Every figure here is one run on a shared machine with a load average above 100, and none compares closure latencies.

| Messages, millions | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| Live heap, MiB | 114 | 132 | 135 | 147 | 174 | 190 | 193 | 193 |
| The ledger's estimate, MiB | 126 | 134 | 141 | 148 | 155 | 159 | 163 | 168 |

- The gateway was restarted at 4.4 million, which filled 35 MiB of caches with pages of feeds. Pages are four times as long from there. 8 million messages took 2.8 GB of disk.
- **39 million messages were not built.** At the estimate's 4.3 MiB for a million, they take about 330 MiB of heap, without devices. The estimate would be about 300 MiB, near the 317 at which `normal` publishes are refused.
- With 8 million messages, the gateway's own inbox was ready 3.6 s after a restart, with at most 1 s of timers on top, and the files in the page cache. Without the checkpoint that took 34 s.
  Loading the old payloads and counting the references took about 100 s of the core, which is 8 minutes at 39 million. The start itself was not extrapolated: its fixed and growing parts were not separated.
- The longest turn of the core in each million was 79 to 245 ms. [A later trace](../reviews/retention-and-parity.md#the-longest-turns) found at most 70 ms of CPU time in one, and removed one cause.
- Three real gateways on 4 cores took 330,199 messages for an absent robot, and were all killed. A new message was confirmed after 6.3 s, and each continued its checkpoint.
  The robot then confirmed the last message of each sender, and every sampled one, within 47 s. The highest resident memory was 446 MiB.

## What stands in the way

- **It is not bounded by the disk alone.** About 6 bytes a message remain, two thirds of them filters. Removing those needs merged runs, so that a lookup reads a few pages without one.
  With hundreds of equally busy senders, spans take up to 44 bytes a message.
- A snapshot and a checkpoint still list every page, at 16 to 30 bytes each, and their capture visits each in the core.
- A relay that is no voter, a feed from another site, and a checkpoint older than the `history` are still copied and indexed from the start. A neighbor would have to state its hash.
- A backup or an import keeps 32 bytes or more for each payload. A removal of a member that every message awaits reads all pages in one command.
- After a failed read of a page, the references of pages that change before they are counted again last until a restart.

## Idle senders in `kernwick receive`

The rest that [a device's turn](device-turns.md#idle-senders) left untraced is the state file. It keeps each sender that has changed since the base, up to the 4 KiB of its first block,
and each batch merged and formatted all of them. A batch now formats only its own senders.
In `BenchmarkStoreBatch`, a batch made 18, 838, 1,349 and 254 allocations after 1, 100, 1,000 and 3,000 senders, and now makes 20, 32, 34 and 28. It still copies up to 4 KiB of text.
On real processes, in one run on a shared machine, `receive` took 1.0 ms of CPU for a message with one sender, and 1.2 ms with 3,000.

## Cost by the number of sites

| Simulated | Datagrams, bytes, wake-ups and syncs for a delivery |
|---|---|
| `sites-1.yaml` | 1.75, 1,252, 2.46, 0.44 |
| `sites-6.yaml` | 1.81, 1,251, 2.49, 0.43 |

`sites-60.yaml` was stopped during its boot for lack of CPU time, and `sites-158.yaml` was not run.

## Changed checks

| Test | Change |
|---|---|
| `TestFullSiteRefusesTheBusyOriginOnly` | It sets `message_cache`, so that its messages stay at 190 bytes. Its counts are unchanged. |
| `TestFeedToACutOffSiteStaysWithinThatSitesMemory` | 77 bytes a message instead of 190. It is still expected to fail. |
| `TestPagesKeepTheirGoldenFormat` | The same bytes. It omits the new kinds of pages, which `whole.snapshot` has. |
| `TestGoldenSnapshotKeepsItsBytesAndItsMeaning` | The snapshot is recorded again in version 5. Its answers are unchanged. |
| `TestIdleSendersStayOutOfEachStateAndSurviveRestarts` | It counts the same senders in another field. |
