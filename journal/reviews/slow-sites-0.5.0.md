# Model review of slow sites, batches on a first link and the lab's report by site

A model tester ran the first two changes on real processes, on a loaded machine, and read the third.

## Slow sites (`8f472926`)

One bug, which is fixed: [a slow site that answered made resends fail](../bugs/slow-site-rejects-resends.md).

Two sites had three gateways each. For 60 s the WAN was cut for 0.3 to 0.7 s about once a second, and four leaders were killed. Each publish followed an acknowledged enrollment, label change or position change in the other site.
A third of those by label or zone were `safety` messages, and half had an empty selection. In two runs, one before and one after the fix, no message was `complete` without a matching member, or without any.
From 5 s after its last timeout, the site was awaited again.

The documented cost is large on such a WAN. These `normal` publishes failed with `roster_outdated`:

| Publish right after | Before the fix | After the fix | A build that skips no slow site |
|---|---|---|---|
| An enrollment | 38 of 52 | 41 of 50 | 0 of 47 |
| A new label | 97 of 104 | 90 of 106 | 42 of 94 |

A selector that matches nobody also gets a 202 and then `no_targets` during the skip, instead of a 422.

## Batches on a first link (`276030a3`)

No find. New, wiped and restored devices, a kept and a wiped robot of 0.4.0, one of 0.1.0 and the C leaf were throttled to 100 kbit/s for over 6 s, three times. In two runs each got all 840 payloads once and in order, and every message was complete.
One of the runs had a log line for each batch. The new and both wiped devices got batches on the link through which they had registered, and the restored one only on other links. The robot of 0.1.0 and the C leaf got none.

## Changed checks

| Commit | Change | Verdict |
|---|---|---|
| `d44ec6ac` | Condensed records group receipts by site | Stricter. The groups are only split, so each receipt that had an exact time keeps it. |
| `d44ec6ac` | Latencies and violations by site | As strict. The same devices pass the same conditions, the fleet's sample is the maximum of the sites', and the counts by site are additional. |
| `d44ec6ac` | `TestMergeGivesTheReportOfTheWholeRun` | Stricter. It also compares each site. |
| `ae27c806` | Reference schedules run concurrently | As strict. Each writes only its own state, and the threshold and the order of ties are unchanged. The checker's tests pass with `-race`. |
| `ae27c806` | `CheckHandoff` looks for a planned sender first | As strict. Planned senders are named `SITE/TRAFFIC-N`, unlike the reserved ones and the artifact's. An unknown sender is still a violation. |
| `ae27c806` | Placement of devices | No check changes. Fewer devices cross the real network, so timings of split sites before and after it are not comparable. |
