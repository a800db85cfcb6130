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

### Late patches

That scenario already failed, and has regressed. Most violations are patches that are late or expire, at robots without a fault by then. From `35eae945` on, seed 1 also has 6 to 8 updates that exceed P5's 2 s. Each figure is one whole simulated run.

| Build | Violations, seeds 1 / 3 | Clearance p50, ms, seed 3 |
|---|---|---|
| `505b35e0` | 2 (an earlier run) / 2 | 194 |
| `8ae9fe80`, before the limit of a slow path | 4 / 2 | 270 |
| `f5a411e2`, that limit | 1 / 2 | 67 |
| `5c4932f8`, the parent of parity | 1 / not run | |
| `35eae945`, parity | 19 / 4 | 66 |
| `67b26ff5`, pacing | 13 / 5 | 70 |
| `27331b6f` | 35 / 7 | 67 |
| That, without the limit | 3 / 8 | 246 |
| That, without the limit while the radio is full | 3 / 7 | 240 |
| That, with bulk data exempt from the limit | 8 / 7 | 70 |

With seed 1 the regression begins at `35eae945`: five commits between the limit and it have 1 to 3 violations. That commit raises the amplification from 1.043 to 1.060, and the bytes per delivery from 5,785 to 5,941. The limit alone does not cause the regression, but multiplies it with seed 1.

A trace of the first 29 s of seed 1 does not support the guess that a shrunken delay window grows too slowly. Of five throttled robots, those with a `normal` backlog kept their initial window during the throttle, and two had 6 and 30 KB right after it.
The queue of the full radio is 13 to 18 ms on average and reaches 34 ms, which exceeds the limit's target of 25 ms. The probable cause, which is not proven, is that this radio has no spare capacity, so the traffic that parity adds makes a patch miss its retention.

No variant was kept. Removing the limit misses the clearance target of 100 ms. The exemption is the most promising, but helps with one seed only, and no small test fails without it: with 16 robots on a full radio, all variants deliver a patch 4 to 7 s after a throttle.

Two further variants of `36994cdf` support that cause. Each adds one condition to `planRedundancy`: whether `slowdown.radioFullUntil` was in the future at the link's last round-trip sample.

| While the radio is full | Violations, seeds 1 / 2 / 3 | Clearance p50, ms | Amplification |
|---|---|---|---|
| Unchanged (seeds 1 and 3 at `27331b6f`) | 35 / 1 / 7 | 73 / 67 / 67 | 1.060 / 1.072 / not read |
| No third copy of small data | 5 / 0 / 2 | 71 / 63 / 65 | 1.042 / 1.048 / 1.049 |
| No redundancy | 1 / 0 / 0 | 98 / 79 / 88 | 1.021 / 1.024 / 1.022 |

Neither was merged: [another rule](../decisions/awaited-redundancy.md) replaced them.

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
| `TestExchangeDoesNotAllocate` | It no longer runs under the race detector, where `sync.Pool` discards a quarter of its buffers: 1,000 messages had 992 to 1,018 allocations there, so the rounded mean was 0 or 1 by chance. Without the detector they have none, and the assertion is unchanged. |
