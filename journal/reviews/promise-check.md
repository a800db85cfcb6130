# The independent promise check

Written by a model that did not write the product and did not read the lab's checker. The tool is `tools/promise-check`.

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
| V1 | docs/reference/http-api.md counts `valid_for_ms` from an event's arrival and omits `elapsed_ms`, so a door that follows it trusts delayed events. | Stop reading a clearance stream, supersede the closure, and read 2 s later: `clear`, valid for 958 ms. |
| V2 | `ttl: "0s"` disables the position ttl, which is undocumented. | Let a ttl of 1 s pass, then PUT an empty batch with `0s`: `positions_stale` becomes `clear`. |
| V3 | A selector accepts an undeclared zone. | `require=zone in (z00,z1)` completes without the robots of z01. |
| V4 | A removed gateway answers `/readyz` with 200, while each publish through it takes 5 s and gives a 503 that blames another site. | Delete a gateway, then call it. |
| V5 | Lab: in run f, `command` exited with "address already in use" 3.9 s after the kill of s02-robot-0001, although docs/internals/lab-cluster.md says that a killed node finds its port again. All 364 violations name that dead robot. | Seen once. The port's holder is unknown, and may have been another user's program. |
| V6 | Lab: a node restarted with `command` does not hold the lock of its port block, so the block is free once every first process is gone. This does not explain V5, in which first processes still ran. | Kill and restart every node, then bind TCP on the first port of the block. |

## Fixes

| | Fix | Test |
|---|---|---|
| V1 | The docs and OpenAPI state the deadline as request time + `elapsed_ms` + `valid_for_ms`. The Go client counted from arrival too; it now uses that deadline, and replaces a stream whose events are 500 ms old. | `TestDelayedEventsDoNotClearAZone` |
| V2 | A `ttl` of zero is a 422, in the body and the query. `none` disables it. | `TestOnlyNoneDisablesThePositionTTL` |
| V3 | `to`, `require` and the member list reject undeclared sites and zones, also when negated. `name`, `class` and labels have no declaration and stay unchecked. | `TestSelectorsRejectUndeclaredSitesAndZones` |
| V4 | `/readyz` fails after 5 s of staleness. A removed node learns of it from its roster or a rejected handshake; a gateway then says so on `/readyz` and `/v1`. | `TestGatewayIsNotReadyWhileItIsStale`, `TestRemovedGatewayReportsItsRemoval` |
| V5 | Likely cause, not reproduced: the API and end-to-end tests, which others ran at the time, took free ports from 10000 to 29999 without the lab's locks. The port was 23627. They now stay below 16384. | |
| V6 | Not fixed: docs/internals/lab-cluster.md now states the limit. | |

# Second check: delivery scheduling

The product began to hold `normal` messages and unrequired `safety` messages for bursts, to defer polls, to merge receipt
facts and to serve the inbox from memory. The first check sent about 30 messages/s and probed only `safety` latency, so it
would have missed most of that. The additions come from the documents, not from the product's code.

| Workload | What a defect would look like |
|---|---|
| 120 small messages/s to the same devices, three priorities, retention from 1 s | A lost, repeated or reordered entry; a receipt for a message that then becomes a gap |
| Move, closure with `require`, move, clearance, peers | `clear` although the second robot's copy is still held |
| 3 to 6 messages of any priority and size, then a closure of the same sender | A closure that passes its sender's earlier messages |
| Latency probes for `normal` messages and for unrequired targets of closures | A held message that waits beyond P5 |
| A closure that excludes one robot, then an immobilization | A statement that outlasts its duration or withdrawal |
| Status, clearance and peers at `level=applied` | `applied` without a log line, withdrawn, never reported, or counted early |
| Wipe a robot, pause it when `incarnation` rises, read clearance, search its disk | An old receipt that still counts |

Answers that are not clear are now checked too: each robot in the zone that they do not list must have confirmed. With devices
failing, few answers about a given robot are `clear`, so the restart probe would otherwise rarely test anything. The self-test has 25
corruptions, and all were detected in runs a and m. In run f, all 42 violations from the corruption for `restarted` came from the new rule.

## Results

Every run with faults is listed. Each had 4 cores of a machine with a load average of 12 to 52, and all but e left less than a quarter of them idle.

| Run | Commit | Fleet, faults | Accepted | To s00, per s | Slowest probe | Violations |
|---|---|---|---|---|---|---|
| a | fe492b7 | 91 nodes, 40 s, tolerated | 5,671 | 121 | 1.45 s, and C2 | C1, C2 |
| b | 90de1b5 | 91 nodes, 60 s, tolerated | 8,425 | 120 | 2.10 s, and C2 | 2 of W1; 2 of C2 |
| c | 3b269e9 | 91 nodes, 80 s, tolerated | 10,566 | 112 | 2.18 s | 0 |
| m | 3b269e9 | 84 nodes as four machines on loopback: one paused, one killed and resumed, s00's leader's lost | 11,987 | 121 | 1.60 s | 0 |
| d | 62ce2d7 | 91 nodes, 80 s, overlapping | 9,401 | 96 | | 0 |
| e | 62ce2d7 | 66 nodes with borrowed voters, 70 s, overlapping | 5,482 | 66 | | 17 of W2 |
| f | 62ce2d7 | 144 nodes with relays, 70 s, tolerated, `--rate 100` | 9,013 | 99 | 1.64 s | 0 |
| n | 62ce2d7 | As m with 252 nodes, `--rate 30`; 3.9 of 4 cores busy | 4,062 | 25 | over 3 s | 3 of W3 |
| g | 85e2446 | 91 nodes, 90 s, tolerated; 7% idle | 6,249 | 54 | 3.42 s | 1 of W3 |
| h | 85e2446 | 91 nodes, 60 s, tolerated | 4,276 | 55 | 2.94 s | 0 |

Runs g and h reached half the rate, and I suspected 85e2446. Alternating 15 s runs without faults gave 80 and 55 messages/s
before it and 59 and 64 after it, so the machine had become slower.

## Findings

| | Finding |
|---|---|
| W1 | Two retained messages stayed `delivered` and never `applied` on a robot that was wiped before its commit was reported. Later messages of that sender became `applied`. The sender's leader was paused meanwhile. Seen once; a wipe of 6 robots without gateway faults did not reproduce it. |
| W2 | The peer list showed `applied` with `expired` for 17 messages for which the application had only gap notices. The counts excluded them. The robot was wiped after those notices, while gateways restarted. Inferred cause: a relay with an old view served the messages again, below the application's cursor. |
| W3 | Probes exceeded the median by more than 2 s with saturated cores, which P5 excludes. In g, one robot took 3.42 s (median 1.03 s) when the leader was killed. In n, three probes of unrequired closure targets took over 3 s (median 1.09 s) around the faults. Neither is explained further. |

## Errors of the checker

| | Error | Correction |
|---|---|---|
| C1 | It expected `outcome` to ignore `level`. | At `level=applied`, the outcome follows the `applied` count. |
| C2 | The new `normal` probe counted a robot as healthy 5 s after a wipe, while it still refetched thousands of retained messages. Its `safety` probes took 0.4 s meanwhile. | For that probe, a device that lost its disk is healthy once it has confirmed a later probe. The rule for `safety` probes is unchanged. |

A wrong guess: `applied` arrived after 2.5 s in run b and 0.5 s in run a, which looked like a regression. The lab's application
had changed its commit interval from 1 s to between 3 and 6 s.

## On four machines, at 3581489

W1 and W2 are fixed in this commit. Both runs had 252 nodes and new workloads, and neither had a violation.

| Faults | Accepted publishes | Slowest probe |
|---|---|---|
| Partition, real power loss | 33,697 | closure 0.90 s, normal 2.42 s |
| The same, and the machine with the leaders of two sites destroyed | 16,910 | 1.19 s |

# Third check: readiness, overload and wide bursts

Written from the requirements and the docs, without reading the product's source. These promises had no check:

| Promise | Now |
|---|---|
| A ready device is registered and holds every retained `safety` message, also with an empty disk and from other sites | Checked |
| Staleness is the time since the device was current; a relay without a ledger cannot refresh it | Checked |
| The Unix socket hands over each entry once and in order, from the application's cursor | Checked, across kills |
| A 429 publishes nothing; each priority has its own limit | Checked for the limit of 256 publishes to another site |
| Payloads survive any packing into datagrams | Checked for 20 to 60 simultaneous messages of 288 B to 16 KiB, a third of them compressible |
| 507 and the `safety` reserve; decoders; full disks; token scopes; a removed node's access; `late_receipt`; `blocked_by`; P3's rates; forced recovery; routes through a third site | Still unchecked here |

**How to see what a device holds.** The health has no list of messages, and the application lags behind the node. Waiting for
the subscription to drain would forgive an early `ready`, because the missing message arrives meanwhile. The application
therefore records each entry before it commits it. A message that it has not recorded when the health arrives must be among that
health's `uncommitted_count`. With a count of 0 this is exactly the documented rule for moving. Otherwise it is a lower bound,
since another waiting entry can stand in for the missing one. For a pause, the request is written before SIGCONT.

**How to get a 429.** A separate process opens 404 connections, sends the headers, and then all bodies in one loop. About a third are
refused. A refused publish is never repeated. Up to three refused keys are then used with other content, which must succeed.

The self-test has 11 new corruptions, 36 in all. Each was detected in run r1.

## Results

Every run is listed. The runs on one machine had 5 to 8 cores of a shared machine.

| Run | Commit | Fleet, faults | Accepted | 429 | Burst messages | Health reads; restarts | Slowest probe | Violations |
|---|---|---|---|---|---|---|---|---|
| r1 | 6f15e49 | 91 nodes, 45 s, tolerated, `--rate 60` | 6,380 | 720 | 248 | 1,246; 15 | 2.62 s | 0 |
| m1 | 6f15e49 | 84 nodes as four machines on loopback, 55 s, `--rate 60`: one paused, one killed and resumed, s00's leader's lost | 8,380 | 645 | 472 | 1,342; 24 | 1.35 s | 0 |
| r2 | 620d8f7 | 91 nodes, 90 s, overlapping, `--rate 60` | 9,529 | 1,296 | 691 | 2,386; 29 | | 0 |
| r3 | 620d8f7 | 144 nodes with relays, 60 s, tolerated, `--rate 40`; load average 75 | 4,721 | 720 | 398 | 721; 28 | over 3 s | 5 of X1 |
| r4 | 620d8f7 | The same on tmpfs; 23% idle | 5,663 | 864 | 497 | 796; 20 | 4.27 s | 6 of X1 |
| r5 | 620d8f7 | 72 nodes with relays on tmpfs, 100 s, tolerated, `--rate 40`; 41% idle | 10,629 | 1,298 | 845 | 3,178; 22 | 5.57 s | 2 of X1 |
| r6 | 620d8f7 | The same with `restarts`, so no relay fails; 38% idle | 11,494 | 1,441 | 766 | 3,144; 22 | 1.51 s | 0 |
| f1 | dc7f47a | 91 nodes on tmpfs, 90 s, tolerated; 32% idle | 17,733 | 1,432 | 715 | 1,633; 30 | 1.97 s | 0 |
| f2 | dc7f47a | As r5; 61% idle | 11,084 | 1,444 | 977 | 3,861; 20 | 6.28 s | 7 of X1 |
| f3 | dc7f47a | As r5; 43% idle | 10,986 | 1,446 | 949 | 3,776; 24 | 3.74 s | 2 of X1 |
| f4 | 2e68dbf | As f1; 59% idle | 19,565 | 1,441 | 572 | 5,602; 33 | over 7 s | 7 of X1 |
| g1 | 31ff6e9 | As r5 | 10,464 | 1,153 | 758 | 4,328; 28 | 2.33 s | 1 of X1 |
| g2 | 31ff6e9 | As r5; 72% idle | 11,036 | 1,442 | 1,026 | 4,516; 26 | 4.59 s | 1 of X1 |
| g3 | 31ff6e9 | As f1; 50% idle | 19,341 | 1,440 | 938 | 5,123; 31 | 3.99 s | 2 of X1 |
| v | 31ff6e9 | 252 nodes on four machines, about 100 s; see below | 20,290 | 1,297 | 700 | 2,207; 46 | 1.85 s | 0 |

Before the load of f1, f4 and g3, all 141 bad-input cases had the documented code. All 36 corruptions of f1 were detected.
My own timeout ended g1's script after the recorder had finished; its logs were collected from the same cluster afterwards.

Run v had four virtual machines with 8 cores each, HTTPS, and each ledger's voters on three machines. One machine was partitioned for 10 s, the one with
s00's devices lost power and resumed 8 s later, and the one with s00's leader was destroyed at second 73. The surviving application logs
held 1,327,967 messages, and 4,686 clearance answers were `clear`. Only the destroyed machine's nodes stayed `pending`. P5 was
judged for the devices of the recorder's machine only, on 203 probes.

## X1: a relay's failure can add more than 2 s during bursts and bulk transfers

**Reduced, but open at 31ff6e9.** No other rule was violated in any run. To reproduce it, start `fleet.yaml` and use
`record --duration 90 --local-faults`, or `fleet-with-relays-small.yaml` (5 Mbit/s, 3% loss) with `--duration 100 --rate 40`.

| Guess | Test | Result |
|---|---|---|
| The shared disk | r4, on tmpfs | Wrong |
| Saturated cores | r5, half the fleet | Wrong |
| The new bursts alone | r6, no relay faults | Wrong: 802 probes, at most 0.41 s for `safety` and 1.51 s for `normal` |
| A `normal` message that is 2 s old joins the bulk class and waits behind patches | dc7f47a raises that age to 5 s; f2 and f3 | At most a part of the cause: 9 of 537 probes still miss |
| It needs slow, lossy links, since r1 and f1 passed | f4 | Wrong: 7 of 116 `normal` probes at 10 Mbit/s and 1% loss, each around a gateway's failure or return |
| A failed relay keeps the robot's buffer for 3 s (found in the product, not by this check) | 31ff6e9 shortens that to 1.4 s; g1 to g3 | Fewer misses: 2 of 571 probes in place of 9 of 537, and 2 of 115 `normal` probes in place of 7 of 116. The faults are random and the samples small. |

Of the 9 in f2 and f3, three had one failed relay: `normal` probes of 6.3 and 3.5 s, and an unrequired closure target at 2.4 s (median 0.3 s).
The 6.3 s followed 98 burst messages and a 600 kB patch. In the other six, two relays of the site failed during or just before the probe,
because the injector fails hubs independently of gateways: `safety` 3.5 s, closures 3.3 and 3.4 s, `normal` 3.7 to 4.6 s. In f2,
only one to three robots were late each time.

The four misses at 31ff6e9, each for one or two robots:

| Run | Probe | Delay | Limit | Relay faults of the site, relative to the publish |
|---|---|---|---|---|
| g1 | closure | 2.33 s | 2.24 s | The leader rolled back at 0.0 s, and a hub at 0.7 s |
| g2 | `normal` | 4.59 s | 2.81 s | A hub rolled back at 0.2 s, and the leader killed at 1.1 s |
| g3 | `normal` | 3.99 s | 2.41 s | A gateway killed at 0.4 s; another had restarted at -2.1 s |
| g3 | `normal` | 2.414 s | 2.411 s | A gateway paused at 0.3 s |

Probes that require every target with `safety` priority took at most 1.67 s in those runs.

**An error of the recorder.** A probe was watched for 3 s, and a later receipt was dated by the final read. With a median above 1 s,
that could turn a probe within the limit into a violation, so three of r3's five are undecided. From r4 on, another thread watches for 4 s more. The limit and
the probes' schedule are unchanged.

## Sixteen more runs, at 6de7c40

Each ran alone on an 8-core machine with a real disk, from a build that differs only in its log level.

| Fleet | Runs | Probes | Result |
|---|---|---|---|
| `fleet.yaml` | 8 | 3,938 | No P5 miss; the slowest probe took 2.4 s in total. Seven runs had no violation. One **failed** with 5,980, all from the tool's defect below. |
| `fleet-with-relays-small.yaml` (5 Mbit/s, 3% loss) | 8 | 2,328 | **6 P5 misses** in four runs, and nothing else: five `normal` probes at 3.0 to 5.8 s for one or two robots, and a `safety` probe at 2.7 s for many devices. |

- **The tool's defect.** That machine's ephemeral ports overlap the lab's. A socket device restarted while `s00-robot-0016` was down and got its port, so the robot
  could not start, and the emulator took the socket device for that robot. Socket devices now keep one port, as they did in the second eight runs.
- **The P5 misses are open.** One had no relay fault within 1.8 s, and in another the fault began 3 s after the publish, so failover is not their only cause. The guess is that the
  `normal` class starves behind promoted transfers and bursts while lost packets hold the window ([credit.md](../decisions/credit.md#late-packets)). The simulator has not reproduced them.
- The `safety` miss was a pause of the leader 3.2 s after another voter's restart. The first guess, that this voter was not yet admitted, was wrong: the logs show that it was elected 0.4 s later.
  The publish returned only when the paused gateway resumed. All gateways of another site were down, and the recorder's client lengthens its timeout after refused connections too, so it probably
  waited at the paused one. Its retry policy is unchanged, but it now records the failed attempts of each call.
- A model review accepted the 7 s watch of late probes: the limit is unchanged, and a late probe now gets its real delay.

# Fourth check: rollbacks, tokens and capacity

The earlier restart probe wiped a robot and raced its refetch with SIGSTOP. That cannot test a robot that keeps its disk, which confirms again within a round trip.

| Way to hold a restarted robot unconfirmed | Verdict |
|---|---|
| SIGSTOP after the registration | A race, which a robot with its disk always wins. |
| Damage the closure of a lab robot | Undecidable: if its application has committed, a new receipt is right. |
| **An own robot with a socket decoder** | Chosen for a rollback and for damage. The recorder withholds the verdict for as long as it reads. |
| **A file size limit of 0** | Chosen for an intact disk. docs/internals/storage.md says that a killed node syncs its last batch again before it confirms it. |

These robots are in a zone of their own, and every other selector excludes them by name, so the earlier probes keep their targets, rate and faults.
The only capacity that a run can fill under default limits is the 4,096 senders. That happens after the load, since a ledger never forgets a sender.

Every run is listed; the first four are at 9afd4ea. Each had 4 cores of a shared machine and tmpfs, so none judges P5.

| Run | Fleet, faults | Restarts of gated robots | Token requests | Violations |
|---|---|---|---|---|
| a | 45 nodes, 30 s, `restarts` | 24 | 483 | 1 error of the recorder: it required `elapsed_ms`, which the docs say is absent when 0 |
| b | 45 nodes, 100 s, tolerated | 63 | 1,104 | 2 of P5, at 2.55 and 2.60 s: a leader was killed and restarted 0.45 s later, and publishes stalled for 2.0 s |
| m | 56 nodes as four machines on loopback: one paused, one killed and resumed, s00's leader's lost | 72 | 983 | 0 |
| x | 45 nodes, 20 s, a build with two planted defects | | | 255, as intended |
| c | As b for 120 s, at ff7c5e4 | 83 | 1,709 | 0 |
| d | 66 nodes with borrowed voters, 90 s, overlapping, at ff7c5e4 | 15 | 210 | 0 |
| e | As b for 150 s, at 5380113 | 103 | 1,958 | 16 of `staleness too_low`, all from one gateway's pause ([release-check.md](release-check.md#staleness-after-a-relays-pause-a-fault)) |
| f | As e, at a7a38a7 | 105 | 1,999 | 0 |
| g | As e, on the product of 9afd4ea, with a revoked token for each restarting gateway | 104 | 2,028 | 11 of 31 such gateways accepted it; 2 of P5, at 3.0 and 5.5 s |
| h | As g, at 26471c6 | 106 | 2,260 | 0; 41 of 41 refused it |
| n | As m, at ae59a36 | 63 | 798 | 0 |
| u | As b for 70 s. The fleet started at 9afd4ea, and each restarted node ran ae59a36. | 48 | 872 | 0 |
| r | `fleet-with-relays-small.yaml`, 120 s, tolerated, at ae59a36 | 49 | 1,459 | 0 |
| o | As m, at a141cae | 64 | 753 | 0 |

In run x a registration did not withdraw confirmations, and `ready` needed only the registration. The new rules reported 61 false clearances after a
rollback, 40 after damage and 33 with an unwritable disk, and 106 false `ready`.

The self-test has 15 new corruptions, 51 in all. Run b detected all but an old one, which changed only `ready` answers, and the killed site's socket device
had given none. It now changes every answer. Run n detected all 50 that apply without a site kill.

## The recorder delayed its own probes

On slow machines, `fleet.yaml` had 10 P5 misses in 8 runs, and one probe's receipts were dated at steps of 0.3 s. The probes shared one interpreter, and the lock of
the compressed history, with about 100 threads, and read their next event only after they had written the previous one. They now have their own process, and
hand their events to a queue. Their code, limit and retry policy are unchanged, and no lag excuses a probe.

| `fleet.yaml`, 30 s, `restarts`, 4 cores, one run each | Probes | Closure median, maximum | `safety` median, maximum | Lag in the median second, maximum |
|---|---|---|---|---|
| In the recorder's process | 330 | 371, 1,484 ms | 224, 1,328 ms | 198, 705 ms (that process, in the second run) |
| **In their own** | 570 | 157, 351 ms | 96, 204 ms | 14, 72 ms |

The check became stricter in two ways: the limit is the median + 2 s, and each probe thread waits for its previous probe, so it now sends more.
Earlier P5 figures from this tool include that lag.

## A probe's stream retried paused gateways

One `safety` probe in about 8,000 was accepted after 0.007 s, but its first successful stream opened at 2.18 s and showed the receipts at 2.27 s (limit 2.14 s),
while 2 of 7 gateways were paused and a closure probe of the same site, 0.03 s later, took 0.27 s.
Three timeouts of 0.7 s on paused gateways fit these times, but that is an inference: failed streams were not recorded, and a running gateway also sends no header before its first event.
A second reading of the code, without a run, found the check wrong in either case, because the API tells a client to reconnect through another gateway, and `read_events` could choose the silent one again at full weight.
A stream that fails before its header now lowers that gateway's weight, as a failed request does, and each probe stream that stops before `end` is an `incomplete_stream` event with its gateway and times.
The limit, the timeouts and the start of the measurement are unchanged and every failed attempt still counts, so a delay in delivery or in the ledger is still a miss; only repeated attempts on a gateway that has just failed become rare.

## The last runs

Each single-machine run had an 8-core machine of its own, and each row of them is eight runs.

| Commit | Fleet | Probes | Result |
|---|---|---|---|
| 6e6f112 | Both | 6,595 | [One P5 miss](../decisions/leaf-failover.md#on-real-processes), and [one staleness fault](release-check.md#staleness-after-a-relays-pause-a-fault) |
| 9fe3b26 | Both | | Small: no violation. `fleet.yaml`: the 10 misses of the recorder's lag, above. |
| a141cae | `fleet-with-relays-small.yaml` | 2,427 | The one miss above |
| a141cae | `fleet.yaml` | 5,422 | No violation |
| 15cbeb6 | Four machines | 290 | No violation in 16,417 accepted messages |
| **048c96b** | `fleet-with-relays-small.yaml` | 2,477 | No violation; the slowest probe took 1.78 s |
| **048c96b** | `fleet.yaml` | 5,402 | **One P5 miss**, at 2.29 s against 2.16 s, and nothing else |
| **048c96b** | Four machines | 333 | No violation in 24,576 accepted messages, 1,606,498 handoffs and 6,117 `clear` answers |

In that miss the recorded attempts show the cause. Gateways of two sites were paused. The publish timed out on one for 0.7 s, and the stream timed out twice on the other, despite its low weight.
The first stream on a running gateway had every healthy receipt after 0.04 s. The product cannot shorten those timeouts, and the tool was left as it is.

The four-machine runs had a partition, a real power loss, and the destruction of the machine of `s00`'s leader under load. Also at 048c96b, 12,000 random simulations with 48,012 faults had no violation.

At `13763c5`, one run of 90 s on one machine with `--local-faults` had 19,885 accepted publishes and no violation.

## An unreliable case

`unwritable_disk` assumes that the closure is in the robot's last batch, which a killed node must sync again. In 1 of 7 runs it reported a false clear for a robot that was killed
2 s after its verdict. That node had synced the closure, its disk was intact, and it held the message after the restart. Probably a later write had followed the closure; that was not traced.
