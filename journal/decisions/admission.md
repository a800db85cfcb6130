# Admission under overload

## Problem

A gateway admitted 1,024 waiting publishes of each priority whatever their latency, and the leader proposed them in order of arrival.
A flood of `normal` messages therefore delayed closures by tens of seconds, and the site changed its leader again and again.
15,000 clearance watchers on one gateway caused elections too, and a client needed many seconds to repeat what an outage had left unresolved.

## Design

- **The leader admits**, because it alone sees all gateways' publishes and all receipts. `normal` and `bulk` publishes wait in front of the log for
  two token buckets, of publishes and of deliveries. Every other request is proposed at once.
- **Three delays lower the rates**, each counted above its recent minimum: the fastest commit of a round (30 ms), and the median target of a sampled
  `safety` message (130 ms) or `normal` message (700 ms). Only devices that are sending receipts count, so paused and cut-off ones have no effect.
- **A minimum rate** above a site's usual traffic is always admitted. No fault can then cause a refusal at that load.
- **A gateway** that sees a refusal limits its own publishes in progress, and refuses the rest before it reads their bodies.
- **The client** waits for `Retry-After` at all gateways, keeps a separate retry budget for `safety`, and repeats unresolved changes 64 at a time.
- **Equal watchers** beyond a gateway's first 256 share one ledger watch, and are woken 256 at a time. The watch restarts for new watchers,
  so that their first answer is still a linearizable read. Validity is computed for each watcher when its event is written.

## Results

`BenchmarkOverload` in `e2e`: 128 processes on 4 cores (5 for watchers), clients on 4 cores, data on tmpfs with emulated syncs, and a constant
70 closures and 80 `normal` publishes a second. **The cores were shared with other work**; the load is the one-minute average of a machine with 32.
Times are closure p99 in ms. "After" is 5 to 10 s after the overload. Without overload it is about 65 ms.

| Case | Build | Load | During | After | Elections | Other |
|---|---|---|---|---|---|---|
| 5,000/s to 125 devices | Before | 79 | 6,655 | 1,922 | 6 | 356/s accepted |
| | With admission, 4 runs | 51, 103, 74, 95 | 470, 369, 348, 330 | 71 to 79 | 1, 0, 0, 0 | 163, 290, 293, 363/s |
| 15,000/s to one node | With admission, on 3 cores | 70 | 620 | 67 | 1 | 2,285/s |
| | With admission, 2 runs | 75, 88 | 400, 349 | 65, 58 | 0 | 2,302, 3,447/s |
| 15,000 watchers | Before | 54 | 910 | 59 | 2 | 20,056 lapses; 7,681 streams survived |
| | Shared, 2 runs | 56, 100 | 187, 274 | 66, 69 | 0 | 0, 92 lapses; all survived |
| No quorum for 5 min | With admission | 120 to 41 | | 98 | 1 | `normal` acceptance p99 2,143 ms |
| | The same, client on 1 core | 76 | | 2,075 | 1 | 4,302 ms |

Only the last run of each flood had the final constants. **Two targets are missed.** After the outage, `normal` publishes still wait behind the
client's backlog of about 10,000. And with 200 pipelined senders that offer 20,000 messages in 10 s, with 5 gateways and the lab's driver on the
same 4 cores, closure p99 was 502, 652 and 515 ms. It was 43,238 ms before. The target is 500 ms.

## What failed

| Attempt | Result | Change |
|---|---|---|
| One bucket that grows by half every 100 ms | p99 1,325 ms and 4 elections. Relays send in bursts, so the rate was five times the capacity before any delay showed. | Deliveries grow by 7%: 370 ms, no election. |
| Publishes start at their minimum rate | A healthy site refused a burst of 4,000/s. | They start at 5,000/s. |
| Sampling the connected targets | A killed robot counts as connected for 2.5 s, and looked like congestion. | Only recent senders of receipts count. |
| Sampling any message | A publisher to one slow device fell from 5,200 to 780/s, and limited the whole site. | A sample needs 4 devices: 2,630/s against 2,750/s without admission, side by side. |
| Refusing pipelined publishes like others | Successors took the admitted slots, waited for a refused predecessor and got 412. p99 was 35 s. | After a refusal, a `Publisher` sends only its oldest message: 502 ms. |
| A 429 is a definite rejection | The retry of an unresolved publish was refused after the original had been accepted. The checker found the delivery. | Such a retry keeps the unknown outcome. |
| Sharing watches alone | p99 was still 1,465 ms. With the Go client's watchers, the gateway was at its soft memory limit. | The limit rises by 32 KiB per goroutine, events replace comment lines, and authorization needs no lock. The watchers also moved to a process of their own, and these were not measured apart. |

Refusing a publish with `after` as early as others gave 563 ms beside the 515 ms above, so the longer wait stays. The separate queue for
background requests at the daemon's lock was not measured by itself.

## Costs

The delivery rate first started at its minimum. That broke the site's ordinary peak: `peer-saturation.yaml` waited 2 s for the rate to grow, with 17
violations of P5. It now starts at 200 messages a second to the whole site, and grows by 5% a round; that run's p99 is then 296 ms. Starting at 300
delayed closures by 617 ms in the tenfold test, and 7% from the higher start overshot to a backlog of 5.5 s. The table above predates this change.

A burst above that rate waits while the rate doubles in 1.5 s. The rates belong to a ledger, so one
sender's flood causes refusals for that site's other `normal` senders. A site that cannot carry the minimum rate is not protected.
