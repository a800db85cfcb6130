# A throttled gateway delayed healthy devices by more than 2 s

## Problem

With the leader throttled to 1 Mbit/s, 8 of 64 simulations had a healthy delay above 2.5 s ([release-check.md](../reviews/release-check.md)). Other rates were worse: 4.4 s at
20 Mbit/s, and 5.0 s for a random gateway at 5 Mbit/s. A mild throttle is the hard case, because every timeout in the system still passes.

For the slowest message of a run, I printed each client attempt, stream event, poll, grant and vote, and the device's handoff.

**Wrong guess:** that the lab's client picks the throttled gateway for new streams. In the six worst seeds at 1 Mbit/s the device itself got the message late.

## Causes

The figures are longest healthy delays in the simulator. A gain that is not listed was not measured alone. Each change has a test that fails without it.

| Evidence | Change | Effect |
|---|---|---|
| A robot left its relay after 1.0 to 1.5 s at 1 Mbit/s, and after 4 s at 5 Mbit/s. The windows bound the relay's queue at about 400 ms, so it stayed fresh while the `normal` class starved. | A node leaves a primary whose latest round trip is 100 ms above a fresh standby's, once a second poll confirms it | Directed test: 8.3 to 0.7 s. Without the second poll, a throttled robot changed its relay 8 times in 5 s. |
| At 20 Mbit/s commits took a constant 50 to 100 ms. That is neither 200 ms nor growing, but a sender of 34 closures a second falls behind. | The leader resigns when its round trips to all voters have been 20 ms above their minimum for 300 ms | 4.4 to 1.2 s, with the first three changes |
| A throttled or isolated leader ended its own streams after 2.0 to 2.3 s, since it pinged only after stepping down | Its last quorum read counts as the ping | Isolated leader: 2.1 to 1.3 s, likewise |
| Clients stayed on a gateway that answered in 100 to 400 ms, or on one in another site. Acceptance took up to 2.4 s. | After a slow answer, a small request also goes to a second gateway after 25 ms (`internal/base/hedge`, shared by the Go client and the simulator) | Random gateway at 5 Mbit/s: 2.8 to 2.1 s |
| Streams lagged by up to 1 s without ending. A transfer passed the leader's queue twice. | The ping's timeout is 600 ms instead of 900 ms. The request to campaign follows the last append at once. | Leader at 5 Mbit/s: 2.4 to 2.0 s, together |
| Other sites linked only to the former leader, which stayed responsive, until its lease lapsed | A route links to all voters while its leader's packets queue for 100 ms | Three sites, 256 Kbit/s: 3.3 to 2.1 s |
| Late appends left two followers one entry apart. The worse one campaigned and lost, and the throttled leader was elected again. | A voter campaigns right after a candidate with a worse log | Three gateways, 3 Mbit/s: 3.5 to 2.3 s |
| By reading: a penalized voter waited 1.5 s, even if nobody else could win | 400 ms | All voters penalized: elected within 1 s |
| The term jumped by millions 3 s after a throttle. The deposed leader had started a cold start, with "eligible for 10.24 s": that wait began before its own election and was never reset. | It is reset at the election | No second election |

Not built:

- A congested gateway that refuses requests or reports itself stale. It would help every client and firmware, but with two of three gateways
  throttled, or all of them short of CPU, every gateway would refuse. The chosen rules compare one gateway with another.
- A lower limit on the commit latency. It includes the disks, and a quorum's round trip also rises when one follower is throttled and another is remote.
- Treating an unacknowledged receipt as a poll. Receipts elicit no acknowledgement.

## Results

`kernwick lab sim`, with `site.yaml` and one more fault: `{at: 5s, for: 5s, every: 10s, action: ACTION, select: {hosts_sender: closures, count: 1}}`, or
`class: gateway` for a random gateway, which may be the leader, a follower or no voter. Cells are the median and the maximum, over seeds 1 to 6, of each run's longest healthy delay, in seconds.
"Small" has 8 gateways, 20 scanners and 40 robots. "Full" is `site.yaml` for 28 s. Without the fault they have 0.5, 0.6 and 0.7, 0.9. No run had a violation.

| Fleet | Fault | Before (9afd4ea) | After (26471c6, which also has [leaf-failover.md](leaf-failover.md)) |
|---|---|---|---|
| Small | Leader, 64 Kbit/s | 2.2, 2.5 | 1.3, 1.7 |
| Small | Leader, 256 Kbit/s | 2.4, 2.8 | 1.4, 1.9 |
| Small | Leader, 1 Mbit/s | 2.1, 2.8 (12 seeds) | 1.5, 2.0 (64 seeds) |
| Small | Leader, 5 Mbit/s | 2.5, 3.3 | 1.7, 1.9 |
| Small | Leader, 20 Mbit/s | 4.0, 4.4 | 0.8, 1.3 |
| Small | Random, 1 Mbit/s | 2.0, 2.9 | 1.6, 1.7 |
| Small | Random, 5 Mbit/s | 3.4, 5.0 | 1.4, 2.0 |
| Small | Leader isolated | 2.0, 2.1 | 1.2, 1.3 |
| Small | Leader paused, killed, or its disk full | at most 1.4 | at most 1.3 |
| Small | Random gateway, those four | not run | at most 1.4 |
| Full | Leader, 1 Mbit/s | not run | 1.5, 1.9 |
| Full | Leader, 5 Mbit/s | 2.4, 2.8 | 1.6, 1.8 |
| Full | Leader, 20 Mbit/s | 4.6, 5.7 | 1.4, 1.6 |
| Full | Random, 64 Kbit/s | not run | 1.3, 1.6 |
| Full | Random, 1 Mbit/s | 2.0, 2.8 | 1.7, 1.8 |
| Small with 3 gateways (0.6, 0.8 without the fault) | Leader, 3 and 5 Mbit/s, 12 seeds each | not run | 1.8, **2.4** |
| Three sites of 3 gateways (0.6, 0.8) | Leader, 256 Kbit/s and 2 Mbit/s | not run | 1.6, **2.5** |

On real processes, one run each of the small fleet for 28 s: 2.8 s before and 1.2 s after at 20 Mbit/s, and 1.4 s after at 1 Mbit/s.

**Cost.** In simulations of `site.yaml`, `slow-radio.yaml`, `lossy-failover.yaml`, `bulk-overload.yaml` and `mass-return.yaml`, no leader resigned, and the closure p99 and the number of
relay changes stayed within 4%. No leader resigned either when 633 real processes shared 6 or 3 cores. On 3 cores of a shared machine, the closure p99 was 0.3, 1.0 and 6.3 s before and
0.4, 1.9 and 2.9 s after, which is too noisy to show a cost or its absence.

## What remains

The last two rows have little slack. Their traces show:

- The successor of a busy relay has a window of 3.5 KiB for about 1 s, and then 10.5 KiB for as long as the old relay is still heard. P3 requires that.
- During an election the old leader looks fresher than its followers, so a few devices move to it and back.
- A busy device whose standby is in another site has no credit to dial a local one. That was the 2.5 s.
- A stream can lag by about 700 ms without ending.

## Restarted voters were not the cause

A `safety` probe of the promise check took 2.7 s when the leader was paused 3.2 s after another voter's restart. The logs show that this very voter was elected about 0.4 s after the pause,
so it had been admitted. In `TestRestartedVoterCountsWithinASecond`, admission takes 80 to 99 ms from the same, an old or an empty disk, with 650 messages in the log. The rule is unchanged.

The publish returned when the paused gateway resumed, and all gateways of the other site were down. The check's own client lengthens its timeout after every four attempts, refused connections
included, and may draw the paused gateway again. That fits, but the run did not keep its attempts.

## Found on the way

- A busy device on another site's gateway kept a second one as its standby, which took its last credit, so it could not return. `TestBusyLeafReturnsFromAnotherSite` failed for 11 of 12 seeds, and now for none.
- A gateway with an empty disk accepted a revoked token in 3 of 12 restarts. It now holds requests until it has its leader's rosters: none of 24, after about 70 ms. Waiting until no roster request
  was open took the whole timeout of 5 s once, so it compares versions instead.

## A leader without CPU time looked congested

In `kestrel.yaml` with these changes, the machine of the busiest site reached 98% load, and its leaders resigned eight times in 25 s because of "congestion". That ledger then accepted
nothing for 68 s, and the run had 327 P5 violations. Earlier commits had fallen behind by at most 12 s there. Why it stayed down so long is not established, since the logs were not kept.
The guess is the handshakes of 59 sites that searched for the leader.

| That site alone, overloaded, on eight 8-core machines | Resignations for congestion in 30 s |
|---|---|
| With the rule | 0 to 9, in 5 of 8 runs |
| Not within 1 s after a link timer ran 10 ms late | 0 in 16 runs |

The committed rule uses all of the node's deadlines, because a link can have no timer for a long time. Other sites now also keep their links to all voters for 15 s instead of 2 s.

With both changes, `kestrel.yaml` had no violation and a closure p99 of 1.8 s, although that machine was again above 90% for 30 s. Its leader resigned once, for slow commits.
That is one run, on another machine, and it does not show that a saturated site recovers from a lost leader. 24 other machines logged one or two resignations, whose reasons and times were not kept.
A leader that is throttled to 20 or 1 Mbit/s is still replaced: the longest delay was 0.6 to 1.2 s in six runs on real processes.
