# Skipping a slow site, which was withdrawn

`8f472926` with `4a9d8b92` has the design below and its tests. Both are reverted. The skip saved 100 ms of a broadcast in the simulator, and nothing visible on 38,000 processes.
On an intermittent WAN it [made 41 of 50 publishes to a newly enrolled member fail](../reviews/slow-sites-0.5.0.md), against 0 of 47 without it, and it had already needed an exception for resends.
A message that is 100 ms later is better than one that fails, so a slow site still delays others' broadcasts by up to one timeout.

## Problem

Before it commits a message to the fleet, the leader asks every site for its targets, and waits up to 150 ms and two round trips. After a timeout it skips that site, but only until its next answer.
A site that is short of CPU time answers now and then, so most publishes waited for it, and with them the devices of every other site. With 60 saturated sites the
[acceptance p50](../measurements/fleet-by-site.md) was 150 ms, against 67 with six.

## Options

| Option | Outcome |
|---|---|
| Never wait, and let every site verify its targets afterwards | Not built. It would save 45 ms of each broadcast, but a publish right after an enrollment in another site would fail with `roster_outdated`. |
| Wait for a site again only after an answer in time | Not built. A site that runs a fifth of the time gives such answers, and the end of a WAN cut would change too. |
| **Skip a site for 5 s if it times out again within 2 s of its last timeout or skip** | Built, in `router/slow_sites.go`. One outage of any length behaves as before, and so does every `safety` publish, and each that [needs the answer](../bugs/slow-site-rejects-resends.md). |

## Result

Simulated: three sites, 25 broadcasts a second for 16 s, and new seeds 4921 to 4923. From 2 s on, the gateways of the third site are paused again and again. No run had a violation.

| Pauses | Figure, ms | Before | After | Without a fault (one other seed) |
|---|---|---|---|---|
| 400 of every 500 ms | Acceptance p50 | 152, 169, 158 | 55, 53, 54 | 53 |
| | Acceptance p99 | 258, 310, 308 | 246, 246, 253 | 69 |
| | Broadcast p50 in the healthy remote site | 351, 366, 358 | 251, 246, 265 | 228 |
| 150 of every 200 ms | Acceptance p50 | 75, 88, 80 | The same | 53 |

**It shows no gain at full size,** where the acceptance p50 was then 133 and 151 ms, on machines with more steal. A site that answers within the timeout still delays a broadcast by up to 230 ms, and a slow one costs one timeout in 5 s.

**The cost:** for those 5 s the site is unverified or unresolved on acceptance, as a silent one is. Its answer needs a further commit, and a member that gossip has not yet announced fails the message with `roster_outdated`.

`TestASlowSiteDoesNotDelayTheBroadcastsOfOthers` in `lab/sim` has an acceptance p50 of 228 ms without the change.

## An attempt without a clear gain

At the leader of a sender to 38,000 targets, 6% of the CPU time is the scan of blocks of messages, mostly for the `applied` claims of single devices. Rebuilding a block's summary after a fruitless scan, instead of dropping only
that claim's members, changed a benchmark of 200 ms of that leader's receipts from 23.1 and 20.1 ms to 19.4 and 19.0, on a shared machine. That is about 1% of a core, so it was not kept.
