# An overloaded site collapsed (K18, K39, K19)

[A window on the backlog](../decisions/admission-window.md) has since replaced the rate limiters and the rule for `safety` floods below.

The first release's measurements on 16 machines found it ([receive-overload.md](../decisions/receive-overload.md)). It repeats on one machine if three gateways share one core and serve
2,500 devices. After one second of 200 broadcasts a second, closures took over 10 s, no broadcast completed in its 40 s, and 20 s after the load the site was still down.

## Causes

Counters in the gateways showed three cycles.

- A gateway sent up to 256 datagrams of data in each turn, however much input waited. Their answers overflowed its socket, so it dropped most of its input, and links lapsed.
- It then computed hundreds of handshakes in one turn, during which more leases ran out.
- Admission always allowed 19 broadcasts a second, three times that site's capacity. Its samples also need receipts, which were being dropped.

## Fix

- **Input has priority.** Each turn's input is deducted from a quota of data and handshakes for leaves (`link.LeafQuota`). Safety data keeps a minimum. An idle gateway sends as before.
- **A gateway reports saturation** to its leader once normal messages have waited 100 ms for that quota. The leader then admits no `normal` or `bulk` publish, even below the
  minimum rate. Slow devices cannot cause this report. A leader of an earlier release ignores it.

| One run each, on a busy machine | Before | After |
|---|---|---|
| 2,500 devices, 200 broadcasts/s for 20 s: longest closure | Over 28 s | 1.1 s |
| Longest delivery of an accepted broadcast | Expired at 40 s | 3.3 s |
| Recovery after the load | Not within 20 s | 1 s |
| The test's flood: gateways' CPU time until all is delivered | 18.2 s at `0865a17` | 0.4 s |
| 1,500 devices, 500 closures/s for 2 s: recovery, without and with the quotas for safety data and handshakes | 8 s | 5 s |

Before the suspension emptied the token bucket and the quota covered safety data, the first two figures were 2.6 s and 12 s.

K39, a flood of 2,000 `normal` publishes a second: with five gateways on a core of their own, closure p99 was 387 and 416 ms, against 914 and 685 ms at `0865a17`.
With the whole lab on 3 cores it is 1.5 to 2.4 s, against 1.2 to 2.1 s. There the load driver's own timers were up to 0.9 s late, so that case measures the machine too.

## Failed attempts

- The quota alone kept closures below 3.5 s, but the backlog of broadcasts still grew at the minimum rate.
- A saturation that ended when the normal class was empty reopened admission too early: after 5 s a delayed message is bulk data. A long saturation now includes that backlog.

## Cost

An overloaded site accepts less than it could carry: 415 publishes against 902, for a load just above its capacity. One saturated gateway limits its whole site.
`peer-saturation.yaml` with seed 82 on 4 cores accepted 1,689 publishes against 1,957.

## A flood of `safety` publishes: an attempt that was undone

They were never refused, so nothing bounded their backlog. In the attempt, the leader counts, by sender, the `safety` messages that most of their required targets in its site lack.
Once the oldest sample is 500 ms late and no later one has overtaken it, a sender with at least an equal share of that backlog gets a 429. Other senders and the closing of zones are not refused.

| 1,500 robots, gateways on one core, 500 `safety` publishes/s for 8 s, on a busy machine | Before | After |
|---|---|---|
| Each to one of five zones: longest closure of another sender, two runs | 4.4 and 4.1 s | 1.2 and 1.4 s |
| Publishes of the flood that returned an ID | 2,070 and 3,787 | 1,681 and 1,758 |
| Each to every robot: longest closure of another sender, one run | 9.0 s | 1.1 s |

An earlier run of such a flood had kept the site down for over 25 s. None of these three runs without the fix did.

A model tester of that change then cut off 5 of 12 robots while one sender published 120 messages a second, mostly to them. Half of its `safety` publishes got a 429, also those to
a healthy robot, on a site without overload. One ordinary fault thus broke the promise that `safety` is not limited, which is worse than the flood.

## A flood of `safety` publishes: the fix

A refusal needs two independent signs. A gateway reports that safety data has waited for its CPU for 300 ms more than it has not, which slow or cut-off devices cannot cause.
And most responding targets of a sampled `safety` message were late, which one starved gateway of three does not cause.
The leader then refuses senders with over 3 publishes a second and at least half of the heaviest sender's datagrams. That share halves every 2 s, down to 1/32.
Replays and the closing of zones are never refused.

A model tester then had 6 stops a second to one robot refused beside a flood of 200 slow senders, because the threshold was only relative to the heaviest sender.
A sender now also needs 375 datagrams a second, and such senders together a tenth of the measured load (`TestOverloadRefusesNoSafetySenderWithANegligibleLoad`). A flood of lighter senders is not refused.

The existing report could not serve. In a trace of the flood's backlog, flushes ended at their own limit before the quota for safety data was used up.
The undone attempt's minimum of 50 publishes a second was dropped too: it is over twice what this site delivers.

| 400 robots, gateways on one core, 10 s, one run each on a busy machine | Accepted | Gateways' CPU time until all is delivered |
|---|---|---|
| 150 publishes/s of 8 KB, before | 1,501 of 1,501 | 82 s |
| The same, after | 212 | 0.3 s |
| 600 publishes/s of 1 KB, after | 1,033 of 6,001 | 0.03 s |

A second sender's 10 closures a second were all accepted in both runs with the fix.
The cost is that a refused sender gets a 429 for all its `safety` publishes, also for those to other targets.

## What remains

- A flood of `safety` publishes is not limited if it comes from another site, from senders with at most 3 publishes a second each, or fills the radio and not the gateways.
- An idle site accepts up to 200 broadcasts a second until the first report, a third of a second later. After a shorter overload than their delivery, recovery can exceed 5 s.
- Only a gateway's own site's ledger gets the report.
- K19: no node crashed in two runs of `peer-saturation.yaml` with seed 82 on 4 cores, before and after the fix. Its cause stays unknown.

## Tests

`TestOverloadedSiteRefusesWorkAndRecovers` (real processes), `TestLeafQuotaPostponesNormalDataButNotSafetyData`, `TestLeafQuotaLimitsOnlyTheHandshakesOfLeaves`,
`TestSaturatedGatewayCausesRefusalsBelowTheMinimumRate`. For `safety`: `TestSiteRecoversFromAFloodOfSafetyPublishes` (real processes), `TestSiteRecoversWithinFiveSecondsOfAFloodOfClosures`,
`TestFloodOfClosuresRefusesNoOtherSender`, `TestFailedTargetsCauseNoRefusalOfClosures`, `TestSafetySaturationCountsOnlyTheWaitForTheProcessor`.
`TestSiteRecoversFromAFloodOfClosuresThatNoGatewayReports` is an expected failure.

## Long runs on a shared machine

- `soak.yaml` was stopped twice, after 16 and 19 minutes, with an election every few seconds. The second run was stable for 3 minutes, until the host took about 40% of the CPU time. Whether a site recovers from that state once it has its CPU again is not known.
- `BenchmarkHistory` ran for 150 minutes at `a55c36e`, with its data in memory. The term did not change and the voters used about 475 MiB, but 75,692 requests failed, the first with a 429.
  The rate of accepted messages first fell in the minute in which the host began to take the CPU.
- A second run, at `6ac1ff5` on 8 cores of a busy machine, also failed: 65,549 requests, the first with a 429. The host withheld about 20 to 40% of the CPU in its first 45 minutes, when the accepted rate was below the offered one.
  For its last 50 minutes it retained a steady 648,000 messages. The term did not change, and the voters used at most 476 MiB, or 507 MiB after a wipe.
