# The independent promise check

Written by a helper that did not write the product and did not read the lab's checker. The tool is `tools/promise-check`.

## Promises, and the evidence for each

| Promise | Check |
|---|---|
| P1 a receipt is true | Each `delivered` is in that node's application log with the sent digest, unless its disk was lost and the message expired. No receipt from a node that was down since before the publish, or that lacks the format. |
| P2 nothing is lost | Targets and required sets equal a model's. States only leave `pending`, across gateways, pages and streams. Counts, thresholds and outcomes agree. Refusals have a cause; expiry is never early. Nothing stays pending on a live node. |
| P3 limits | Weak: a paused node's socket has no drops and holds at most 6 x buffer of kernel memory. |
| P4 once, in order | Logs increase strictly per sender. Sequences are dense and follow real time. Each missing target message has a gap; rejected payloads never appear. |
| P5 isolation | Probes, from the first publish attempt to the last healthy receipt, take at most the median + 2 s. Not judged during a site kill. |
| P6 accepted means saved | Every returned ID stays readable with its digest. No `history_lost` under tolerated faults. |
| Clearance | Each `clear`, polled or streamed, needs one possible version of the positions in which the total matches, nobody is unknown or removed, and every robot could have confirmed. The message is not superseded or expired, and the ttl has not passed. |
| API | Idempotent replay through any gateway; 422 for other content; one `if_latest` chain per subject; 409 for a lower `source_sequence`; 200 only for success; documented status and exit codes. |

## Workloads

Per site: three threads on two senders with mixed priority, size (32 B to 600 kB), threshold, format and retention; three
threads racing closures with `if_latest`; a position feed with two-step moves, unknown positions and ttl lapses; a latency
probe. For the fleet: status, peer and clearance pollers, clearance streams, explicit expiry, and two removals. Each request
goes to a random gateway.

## Results

Every run is listed. The machine was shared, with a load average of 20 to 60.

| Run | Commit | Fleet, faults | Accepted | `clear` answers | Slowest probe | Violations |
|---|---|---|---|---|---|---|
| a | ea3765e | 91 nodes, 90 s, tolerated | 2,941 | 3,550 | 1.21 s | 0 |
| c | 5584932 | 144 nodes with relays, 120 s, tolerated | 4,064 | 3,006 | 1.63 s | 0 |
| m | 5584932 | 91 nodes as three machines on loopback, 50 s; one killed and resumed, another lost | 1,700 | 1,822 | | 0 |
| d | fc23965 | 91 nodes, 100 s, overlapping | 2,275 | 1,876 | | 0 |
| e | fc23965 | 66 nodes with borrowed voters, 100 s, overlapping | 1,116 | 344 | | 0 |
| f | fc23965 | 91 nodes, 100 s, tolerated | 3,070 | 3,480 | 1.00 s | 364, all V5 |

The checker detected all 12 corruptions of run a. All 141 bad-input cases had the documented code (ea3765e), and every node
confirmed a message after 256 malformed datagrams each.

Manual tests at 5584932 that passed: a stream falls silent without a quorum; an immobilization ends on time; a wiped robot
blocks as `restarted` until the closure is on its disk again (12 of 12); a rollback of all three voters gives no `clear`; a
truncated upload publishes nothing; a removal that would lose the quorum is refused.

Not tested in the local runs: HTTPS (loopback serves HTTP), real power loss, partitions, rates, token scopes and full disks.

One run on 3 machines had two real power losses, a partition and a destroyed machine that held no leader: 3,440 publishes, 0 violations. The loss of a leader's machine has no result: the records of those runs were not collected.

## Findings

| | Finding | Reproduction |
|---|---|---|
| V1 | docs/http-api.md counts `valid_for_ms` from an event's arrival and omits `elapsed_ms`, so a door that follows it trusts delayed events. | Stop reading a clearance stream, supersede the closure, and read 2 s later: `clear`, valid for 958 ms. |
| V2 | `ttl: "0s"` disables the position ttl, which is undocumented. | Let a ttl of 1 s pass, then PUT an empty batch with `0s`: `positions_stale` becomes `clear`. |
| V3 | A selector accepts an undeclared zone. | `require=zone in (z00,z1)` completes without the robots of z01. |
| V4 | A removed gateway answers `/readyz` with 200, while each publish through it takes 5 s and gives a 503 that blames another site. | Delete a gateway, then call it. |
| V5 | Lab: in run f, `command` exited with "address already in use" 3.9 s after the kill of s02-robot-0001, although docs/lab-cluster.md says that a killed node finds its port again. All 364 violations name that dead robot. | Seen once. The port's holder is unknown, and may have been another user's program. |
| V6 | Lab: a node restarted with `command` does not hold the lock of its port block, so the block is free once every first process is gone. This does not explain V5, in which first processes still ran. | Kill and restart every node, then bind TCP on the first port of the block. |

## Fixes

| | Fix | Test |
|---|---|---|
| V1 | The docs and OpenAPI state the deadline as request time + `elapsed_ms` + `valid_for_ms`. The Go client counted from arrival too; it now uses that deadline, and replaces a stream whose events are 500 ms old. | `TestDelayedEventsDoNotClearAZone` |
| V2 | A `ttl` of zero is a 422, in the body and the query. `none` disables it. | `TestOnlyNoneDisablesThePositionTTL` |
| V3 | `to`, `require` and the member list reject undeclared sites and zones, also when negated. `name`, `class` and labels have no declaration and stay unchecked. | `TestSelectorsRejectUndeclaredSitesAndZones` |
| V4 | `/readyz` fails after 5 s of staleness. A removed node learns of it from its roster or a rejected handshake; a gateway then says so on `/readyz` and `/v1`. | `TestGatewayIsNotReadyWhileItIsStale`, `TestRemovedGatewayReportsItsRemoval` |
| V5 | Likely cause, not reproduced: the API and end-to-end tests, which others ran at the time, took free ports from 10000 to 29999 without the lab's locks. The port was 23627. They now stay below 16384. | |
| V6 | Not fixed: docs/lab-cluster.md now states the limit. | |
