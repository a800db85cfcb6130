# Failovers and reconnections in an overload

## Problem

A site at 70% load did not recover from a pause of all gateways for 10 s. On real processes, with 300 devices and 8 gateways on 2 cores, most closures of the following 12 s were never confirmed.
A temporary probe and a profile of that run, on a shared machine, showed these loops:

| Loop | Evidence |
|---|---|
| A new leader gets all pending calls at once, sends nothing for 0.5 to 1.5 s, and is replaced | 13 to 15 terms in 30 s. Calls and HTTP took over half of a new leader's time. |
| Every relay is then behind, so devices probe and rotate | 300 links and 100 changes of primary a second, for 300 devices |
| A turn computes up to 32 handshakes, which makes its other devices dial | Handshakes took 19% of the gateways' time, and later 12% |
| A resumed gateway reads 10 s of obsolete datagrams first | 9,000 refused requests in 2 s |

Attach and the replay of claims were not among the large costs, so they are unchanged.

With two gateways paused, a tenth of the devices loses both relays. On a full machine they counted as [starved](../bugs/full-machine.md), and so dialed a third only after 2 s, and a fourth after 2.4 s more.
That explains the delays of 4 s and more. A real robot never had those rules, because it does not share its gateway's processor.

## Decision

| Change | Where |
|---|---|
| The starved state is deleted. After two relays of its site have answered 60 ms late, a node has an *overload backoff* of four times the smaller delay, at most 600 ms, for 3 s. Silence does not count, and a leaf deducts its own lateness. | `health/lag.go` |
| A device adds it to the time before a further dial, and eight times it before a probe or a rotation. A relay adds it to its timeouts. | `uplink`, `link` |
| A relay that runs late computes one leaf's handshake in each turn, and any other at most 8 | `link/accept.go` |
| A receiver that has stalled for a lease discards its whole queue | `daemon/backlog.go` |
| A standing queue loses the leaves' handshakes, and keeps the newest packet of each leaf | The same |
| For 4 s after such a stall, a dedicated voter answers no leaf if a serving gateway responds | `relayrole/overload.go` |
| The timeout extension doubles for a leader's first 10 s. A second doubling for a quick successor [broke the 2 s bound](../bugs/successive-leaders-wait-too-long.md), and is removed; the figures below include it. It also applies to the age of its messages, and to pre-votes. | `consensus/election.go` |

All but the second row also work for released robots. No lease, age or credit rule changes: each change only drops a datagram or lengthens a timeout that replaces a peer.

Between relays, [only the answers of gateways to gateways count](../bugs/relaying-devices-delay-elections.md).

## Each change by itself

Simulated, with 250 devices, 8 gateways, 10 closures and 10 broadcasts a second, and seeds 11 to 13, which were not used for tuning. The load is 55 to 80% of the processor.
The closures of the fault are published after it, and the broadcasts end with its start. A site is normal once no closure takes over 500 ms.

| All gateways pause for 10 s, and share 0.7 cores | Longest closure after it, s | Normal after, s | Links | Changes of primary |
|---|---|---|---|---|
| Before, also without [the new admission](admission-by-queueing-delay.md) | 16.2 to 24.4 | Over 12 | 3,760 to 4,789 | 1,719 to 2,068 |
| **All changes** | 2.4 to 2.6 | 4 to 5 | 940 to 1,003 | 547 to 602 |
| Without the limit on handshakes | 2.9 to 3.8 | 5 to 6 | 1,240 to 1,362 | 770 to 892 |
| Without the discard after a stall | 3.5 to 3.6 | 5 to 6 | 1,069 to 1,105 | 607 to 658 |
| Without the voters' refusal | 2.8 to 4.0 | 5 to 6 | 1,200 to 1,230 | 667 to 769 |
| Without the devices' backoff, much as for released robots | 2.1 to 2.7 | 4 to 5 | 985 to 1,038 | 577 to 629 |
| Without the relays' backoff, or without the doubling | 2.4 to 2.6 | 4 to 5 | 939 to 1,002 | 547 to 602 |

| All nodes share 1.4 cores, and have a quarter of that for 10 s | Longest closure after it, s | Normal after, s | Links |
|---|---|---|---|
| **All changes** | 4.1 to 4.5 | 4 to 5 | 1,262 to 1,291 |
| Without the devices' backoff | 4.2 to 4.8 | 4 to 5 | 1,360 to 1,410 |
| Without the relays' backoff | 4.0 to 5.0 | 4 to 5 | 1,295 to 1,325 |
| Without the doubling | 4.5 to 5.3 | 4 to 5 | 1,272 to 1,334 |

So the relay's three rules give most of the gain. The backoffs and the doubling give little here. The simulator charges nothing for HTTP, which made a real leader's turns long.
The discard of a standing queue was not measured by itself.

With seed 1, the pause of two gateways on a shared processor delayed a closure by 5.5 s before, and by 1.0 to 1.7 s in later variants.
A new site of 250 devices whose gateways have 0.25 cores was not ready after 60 s before, and was after 8.4 s with the first five rows.

## Real processes

One site of 400 devices and 8 gateways, with 20 closures and 40 broadcasts a second, and data on tmpfs. Four such sites ran at once on separate cores of an idle machine with 32,
alternately at `6ee8b23b` and at that commit with these changes. Neither has the new admission. All publishes of the pause are repeated after it.

Each cell has seeds 201, 202 and 203. The gateways need 1.1 to 1.7 cores, and all nodes 2.4 to 3.1. **The host withheld unequal shares of the CPU time:**
5 to 8%, 0.3% and 0.1% before, and 7 to 8%, 9 to 10% and 0% after. So only the first and the third pair are comparable.

| Pause of 10 s | Confined | Figure | Before | After |
|---|---|---|---|---|
| Two gateways | Gateways, 2 cores | Longest healthy delay, s | 1.4, 1.3, 1.3 | 1.3, 1.3, 1.3 |
| Two gateways | All nodes, 4 cores | Longest healthy delay, s | **5.8, 5.3**, 1.4 | 2.0, 1.8, 1.7 |
| All gateways | Gateways, 2 cores | Closures are normal after, s | **Never**, 3, 5 | 5, 5, 4 |
| | | Every delivery is within 2 s after, s | Never, 4, 7 | 7, 7, 5 |
| | | Links; changes of primary | 11,283, 2,118, 2,724; 4,527, 958, 1,113 | 1,624, 1,664, 1,521; 873, 863, 832 |
| All gateways | All nodes, 4 cores | Closures are normal after, s | Over 13, 6, 6 | **Over 13, over 13, 7** |
| | | Longest closure, s | 7.6, 1.4, 1.1 | 3.5, 4.5, 4.0 |
| | | Links | 2,044, 1,809, 1,739 | 1,575, 1,545, 1,386 |

The run that never recovered ended with 71,998 pending deliveries. No other left one.
**A stall of all gateways on a shared machine is not improved,** and in the pair without steal its longest closure is worse. That was not traced.

At about half of the capacity, with seeds 101 to 103, 3 cores for the gateways or 6 for all nodes, and without the voters' refusal, both recovered.
The longest closure after the stall was 0.2 to 2.3 s before and 0.15 to 0.7 s after. With two paused gateways it was 0.7 to 1.0 s in both.

## What did not win

| Attempt | Result, simulated |
|---|---|
| After an outage, a device cancels its other dials and starts again with the best-ranked relay | 5% fewer links in one case, and no faster |
| A device with two links dials no better-ranked relay during its backoff | No effect |
| A lower rate of handshakes on a late relay | No effect, since the turns limit them first |
| A dial keeps its attempt for up to 600 ms longer | One more of 8 marginal starts succeeded. It would change the link protocol. |
| The backoff spaces the polls of a search | No clear gain, and a robot with 64 Kbit/s lost its lease: its own queue makes both relays late |
| The backoff lengthens a device's failover | About 10% fewer changes, but with 105 ms of jitter on the radio a failover took 2.4 to 2.8 s instead of 2.0 to 2.1 |
| Dedicated voters refuse leaves whenever they run late | The same gain, but with two paused gateways a closure took 1.8 s instead of 1.2 in 2 of 5 seeds |

## What remains

- **The target of 5 s is missed if the broadcasts of the stall are published after it too.** The simulated site then needs 8 to 11 s, or 13 s or more if the devices share the processor.
  It has 30% to spare for 10 s of work, and its processor stays full while admission passes broadcasts. A leader without priority gets only one process's share of it.
  `TestFullMachineIsNormalFiveSecondsAfterAStallOfAllGateways` is the expected failure.
- A reconnection after a stall still takes about four links and two changes of primary for each device, where two and one would do. A device attaches to the first relay that answers.
- K31 and K33 still fail.

## Cost

In an overloaded site, a leader that fails in its first 10 s is replaced up to 0.6 s later. A robot that reaches only dedicated voters waits 4 s after their stall.
A robot on a slow or jittery radio probes a further relay only every 2 to 5 s.

## Changed checks

| Former test | Now |
|---|---|
| `TestLongPauseAfterABriefRunIsStarvation`; the starved rows of `TestTimeoutExtensionFollowsRecentLateness` | `TestOverloadBackoffNeedsLateAnswersOfTwoRelays`; two pauses give their sum |
| The two tests of a starved leaf's handshake rate | Deleted with the rule. `TestLateRelayAnswersOneLeafInEachTurn` covers its successor. |
| The tests of a starved node's probes, alerts and rotation | The same with late answers. Those of its polls and its dial grace are deleted with their rules. |
| `TestStarvedDeviceDoesNotSearchForAnotherRelay` | `TestDeviceWithLateRelaysRarelySearchesForAnother`, with the same ratio |
| `TestStarvedDeviceWaitsForItsRelaysBeforeItDialsOthers` | `TestStarvedDeviceFindsAThirdRelay`, since that wait was the bug |
| `TestDiscardKeepsRelaysAndHandshakes` | `TestDiscardKeepsRelaysAndTheNewestPacketOfEachLeaf` |

The simulated processor charges a handshake for each reply, at both ends, and no longer for each repetition of a request.
