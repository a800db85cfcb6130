# Overshoot of admission, and the backlog of an outage

## Problem

[Admission](admission.md) missed two targets: closure p99 under a flood of pipelined publishes, and normal latency 5 s after a quorum outage.
A log of the limiter's state in each round showed the causes of the first.

| Cause | Evidence | Change |
|---|---|---|
| Successors of a refused publish were admitted, and then waited. The rate grew although nothing was delivered, and they all started at the retry. | 166,000 deliveries/s at a capacity of about 60,000 | The rate grows only while 80% of it completes. A refusal includes the queued successors. |
| Fast growth resumed 3 s after each congestion | An overshoot every 5 s | Growth stays slow for as long as work waits, and stops when commits queue for 6 ms |
| An outage left 1,024 unresolved publishes per sender, all repeated before the next one | By reading | Once a change has been unanswered for 3 s, the client holds later ones back. They fail unsent. |
| The minimum rate suited only 630 devices | `mass-return.yaml` had 109 violations of P5, and now none | It scales with the site |

## Results

8-core virtual machines with up to 11% steal. Times are p99 in ms. The changes were not measured apart, except where a row says so.

| Case | Before | After |
|---|---|---|
| 5 to 10 s after an outage of 90 s: closures; `normal` acceptance | 2,037; 1,382 | 191; 46, holding back only `normal` publishes |
| After 5 minutes | | 76; 18 and 75; 13. Without an outage it is about 70; 12. |
| `site-flood` at 5,000/s | 391 | 260, 283, **524**, 281 |
| `site-flood` at 3,000/s, with the generator on the same 4 cores | 534 | 470 |
| `ledger-flood` at 15,000/s | 347 | 407, 490, 341; 651 before the publish rate was held too |
| 200 pipelined senders, nodes on 4 cores, the lab's driver on 4 others | 646, 394, 878 | 321, 339 |
| The same with the driver on the nodes' cores | 658 to 3,005 | **472 to 1,085**, with growth stopping at 3 ms |

In a run of the last row the ledger's own delays stayed below 110 ms, so the starved driver is the probable cause.

## What did not win

A separate HTTP/2 connection for a `Publisher`'s `normal` messages gave 527 and 914 ms against 394, and 1,501 and 2,835 ms against 891 with shared cores. The shared connection probably limits the flood.
