# Admission by the unconfirmed backlog

## Problem

`saturation-two-sites.yaml` delayed healthy devices by 33 and 50 s while half of the machine was idle. [The trace](../measurements/saturation.md) put nearly all of that
before the proposal. The [rate limiters](admission.md) took each round with a slow commit for congestion, and cut the rate by a fifth. The devices' syncs caused such a round on the shared
disk a few times a second. Each ledger fell to its minimum of 19 messages a second, of 75 offered, and regained 1.25% in a quiet round.

The lower rate removed no load. A robot synced 7 times a second at 150 messages a second, and 6 to 7 times at 40: only the batches shrank. So the signal stayed, and the limit with it.

The rule for floods of `safety` publishes had the same fault. With gateways that are paused 45% of the time, the two ordinary closure senders of `site.yaml` counted as a flood.
Each 429 cost them the second of `Retry-After`, and a Publisher then sends one message at a time.

## Options

One run each, on a shared machine with other work and up to 14% steal. They show directions and no gain.

| Option | Longest healthy delay, two sites | Why not |
|---|---|---|
| Rate limiters | 33 and 50 s | |
| No admission | 12 s | Nothing bounds an overload |
| Higher thresholds for the delays | Not built | A rate still has to be found again after each stall, and a slower disk passes any threshold |
| **A window on the backlog** | 12 s on a full machine; 3.3 to 4.1 s otherwise, all of it at returning robots | |

## Design

- A priority's backlog is its uncommitted publishes, and its messages that half of the responding targets lack, in datagrams. It may be as large as what was confirmed in the last 1.5 s.
  An overloaded site therefore has 1.5 s of work, whatever its capacity, and a stall leaves no limit behind. An idle site starts with 80 broadcasts.
- At most 384 `normal` and `bulk` publishes are uncommitted. That bounds a closure's wait in the log, and a slow disk only makes the batches larger.
- A closure whose third quartile of targets is 60 ms late shrinks the limit by 30%. It is the one delay signal left, and the minimum rate bounds its effect.
- A message to several sites follows the ledger's own site, or else the fastest of three. A slow site then delays no other.
- A client's copy of a proposed publish takes no room. Copies had doubled the charge exactly when answers were late.
- Publishes without `after` start first. In one queue, a refused Publisher's single message timed out behind the others' pipelines, for 21 s in one run.
  That starved the publishes with `after` instead, so the two queues [now alternate](../reviews/speed-mechanisms.md).
- A `safety` sender is refused only if the backlog is full, 500 ms late, and at least an equal share of it is that sender's. The usual closures of a site need 20 s to reach that size.
  This needs no report from a gateway, so it also covers a full radio and a flood from another site. That report and its escalating thresholds are gone.
- A gateway still suspends `normal` publishes when they wait for its CPU, but after 500 ms instead of 100, without the time in which it was paused. The initial window now bounds the first moment.

## Results

| Case | Rate limiters | Window |
|---|---|---|
| Tenfold overload in the ledger's test cluster, simulated: share of the capacity that is used; longest closure | At least 60% was required | 98%; 421 ms, before the 60 ms rule |
| `site.yaml` with gateways paused 45% of the time, real processes on a shared machine: 429s for `normal`; for `safety` | With the window but the old `safety` rule and charged copies: 422; 39 | 0; 0 |
| The same: p99 until a closure is complete | 4.0 s | 2.6 s, and 1.3 s in the simulator |

The pauses were three repeating faults on a quarter of the gateways each: 290 of 300 ms, 100 of 110 ms, and 20 of 30 ms.

## What failed

- A flood of `safety` publishes first passed as a burst each time its backlog had drained, for another 500 ms. The recovery took 3.1 s of CPU time. A refusal is now remembered for 3 s.
- A test that stalled the disks for 150 ms at a time passed with the rate limiters too, since they used a round's fastest commit. Only syncs that are all slow reproduce the collapse.
- With the median target and 130 ms as the sign of a late closure, a site on 6 cores had a closure p99 of 746 ms. The third quartile and 60 ms gave 627 ms, and a fifth less throughput.

## What remains

- A message with under 4 responding targets or over 16 KiB is in no backlog, so a flood of those is not bounded (K18).
- Messages that go only to slow targets fill the window of all senders of their priority (admission-1).
- A site limits only its own ledger. Sixty origins that each stay below the minimum rate can still overload it.
- Copies are still proposed, and cost the leader as much as their originals.

## Changed checks

| Test | Change |
|---|---|
| `TestRefusalIncludesTheQueuedSuccessors` | A gateway's report now blocks the queue, since a queue of 1,500 is refused after 1 s. The assertions are the same. |
| `TestBacklogOfDevicesLimitsPublishesWithoutAnyClosure`, `TestUsualLoadIsAdmittedHoweverLateDevicesAre` | Stricter: a latency of at most 3 s instead of 5 s; devices must be 1.5 s late instead of 0.7 s |
| `TestSiteRecoversWithinFiveSecondsOfAFloodOfClosures` | It has no gateway reports, and so replaces the expected failure `TestSiteRecoversFromAFloodOfClosuresThatNoGatewayReports`. Its limit is 30 ms instead of 1 s. |
| `TestFloodOfClosuresRefusesNoOtherSender`, `TestOverloadRefusesNoSafetySenderWithANegligibleLoad` | The second tested the removed thresholds directly. `TestFloodOfClosuresRefusesNoLightSender` and `TestLatenessAloneRefusesNoClosure` replace both. |
| `TestSaturatedGatewayRefusesNoClosureWhileMostTargetsAreTimely` | Now `TestSaturatedGatewayRefusesNoClosure`, with the one remaining report |
| `TestSafetySaturationCountsOnlyTheWaitForTheProcessor`, and the tests of `ratelimit` | Removed with their mechanisms. `TestMinimumRateCoversTheUsualLoadOfALargeSite` moved to `backlog`. |
