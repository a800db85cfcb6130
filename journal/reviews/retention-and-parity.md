# Model review of long retention, parity and shared commits

This reviews [long retention](../decisions/long-retention.md), [parity](../decisions/closure-parity.md) and [shared commits](../decisions/shared-wake-ups.md). All figures are simulated, except those of the longest turns.

## What held

| Promise | Attempt | Result |
|---|---|---|
| Every voter keeps each retained payload and idempotency key, and no receipt is false or skipped | `TestLongHistorySurvivesRandomFaults`: the smallest caches, shared payloads, and six power cuts or wipes. A full disk, read errors, another cut or an isolation follows most, beside publishes and purges. | No loss in 100 seeds, nor in 31 of a variant with a relay, three cache sizes and starts on a full disk. One stall, below. |
| Released data opens whole | `TestUpgrade` from `77f2f04`, `0865a17` and `a102d81a` | Passed |
| Parity keeps P3 and the order | Bursts of loss of up to 100 ms, reordering, the smallest buffer, and a standby's window | Passed. Failovers were only those of 100 random simulations. |
| A deferred publish is accepted once and in order | The leader loses power after each of the first ten publishes of a run | Passed |

The recount of so short a history takes little virtual time, so few faults fell inside it. Feeds between sites were not attacked.

## What failed

| Find | Cause | Now |
|---|---|---|
| A wiped voter stayed `recovering` for good after read errors during its start | An unreadable page never releases its references. Their messages expired, so no voter sent the missing payloads. | A voter whose pulls stall asks the leader which payloads no message retains. The references, and their pulls, still last until a restart. |
| Three publishers that each wait for every answer took 12.4 s for 500 rounds, against 2.5 s without an order | Only a round with one proposal suspended the deferral | 2.7 s. Rounds count that no publish joins in their second half. Saturation was not timed again. |
| A patch under power save took 383 s beside closures | The limit of a slow path (`f5a411e2`) blocked the hold probes. It was neither parity nor the flight limit. | 20 s. Probes pass the limit. |

Clearing the missing payloads when the ledger reopens did not end the first: the leaked references also keep the next run's payloads retained.

## Open

**`normal` data under power save** has no delay window, and so no hold probe: 1 MiB takes 88 s beside closures. Two designs cured that, and made patches later in the 60 s of `zones-lookahead-faults.yaml`:

| Design | 1 MiB, s | Violations, seeds 1 / 2 / 3 | Kept |
|---|---|---|---|
| Before | 88 | 14 / 5 / 5 | |
| Probes of bulk data pass the limit | 88 | 17 / not run / 7 | yes |
| That, and `normal` data uses the delay window at the lowest limit | 7.5 | 43 / 5 / 9 | no |
| The delay window replaces the limit | 8.1 | 30 / 5 / 13 | no |

**That scenario already failed.** The violations that were read are all patches that are late or expire, at robots without a fault by then. The cause is not traced. A guess is that the delay window, which a throttle has shrunk, grows too slowly afterwards.

## The longest turns

`BenchmarkLongRetention` with 3 million messages had turns of up to 512 ms, at a load average of about 200. That one had 22 ms of CPU time.
Five turns of the filling had 43 to 70 ms of CPU time. Two of those, and one after the restart, stored all 1,024 buckets of a run of payload locations, because each of a block's additions stored one.
Now every sixteenth does, so a block stores about 64 (counted; not timed again). The stack samples of the other three were in unrelated functions, and are not explained.
A batch of 250 publishes takes about 8 ms, and flushing the changed pages for a snapshot was twice in a turn of 28 ms. Four other turns after the restart had 46 to 146 ms: the snapshot's installation, the log's replay and the checkpoint's extension.

## Changed checks

The authors' replacements are as strict as before, except `TestPagesKeepTheirGoldenFormat`. It now has the summaries again, and `hashpages` has a golden image with buckets and filters.
The re-recorded `whole.snapshot` was not compared byte by byte; the upgrades above cover the earlier formats.

| Test | Change in this review |
|---|---|
| `TestReturningVoterFetchesOnlyThePagesThatItLacks` | It compared the references during the recount, when deletion is held. It now makes the same comparison after it. |
| `TestCallerThatWaitsForEachCommitIsRarelyDeferred` | It is `TestCallersThatWaitForEachCommitAreRarelyDeferred`, with the same limit for one caller and for three. |
