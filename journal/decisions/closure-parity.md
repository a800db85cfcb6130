# Parity for closures, and patches out of their way

## Problem

`site.yaml` had a closure p50 / p99 of 55 / 75 ms on a quiet machine, against a target of 47 / 65. [The last round](closure-stages.md) named four causes of the tail, and built no design against them.

## Result

**Both targets are still missed.** `ad0ef209` alternated with the same commit less `35eae945`, `bb63ef17` and `67b26ff5`, on a machine of 32 cores that ran nothing else.
The runs are the 60 s of `site.yaml` with the new seeds 8101 to 8103, and a drain of 2 s, which leaves paused devices pending. None had a violation.

| | Without | With | Target |
|---|---|---|---|
| Steal | 0, 0, 0 | 0, 0, **19%** | |
| Closure p50, ms | 57.5, 55.9, 56.2 | 54.7, 55.1, 65.6 | 47 |
| Closure p99, ms | 98.4, 81.3, 82.2 | 70.4, 72.7, **305** | 65 |
| Closure p99.9, ms | 123, 113, 109 | 111, 127, 376 | |
| Gateways' CPU, s | 164, 148, 154 | 160, 165, 189 | 90 |
| Devices' CPU, s | 170, 155, 160 | 168, 177, 212 | |

The two runs without steal are 9 to 11 ms below the best run without the changes. The third fails the scenario's limit of 250 ms, and no run of the other side had such steal, so it compares with nothing.
The p99.9 shows no gain. The CPU ranges overlap, and their means without steal are 5% and 7% higher. In the simulator, the prototype's p50 / p99 / p99.9 fell from 47.8 / 63.5 / 99 ms to 47.0 / 59.7 / 82.

## Method

The stage probe of the last round also ran in the simulator. **Simulated** figures pool the 5,700 closures of seeds 1 to 4 over 20 s of `site.yaml`; their p99 is uncertain by about 0.5 ms, and p99.9 by 10.
On real processes, one run switched between variants by the clock, every 0.3 or 2 s, so that all variants met the same machine. Those figures pool three runs of 40 s on an otherwise idle machine of 32 cores, and include the probe's cost.

Before any change, in the simulator (means in ms of the closures in each band):

| Stage | Fastest 10% | p45 to p55 | p88 to p92 | p98 to p99.2 | The rest | What it waits for |
|---|---|---|---|---|---|---|
| Until the relay has it | 2.9 | 3.3 | 3.2 | 4.0 | 3.4 | A patch on the leader's link |
| Until the copy that arrives is sent | 0 | 0 | 0.1 | 2.6 | **25.6** | Two losses, or a change of the relay |
| Downlink | 15.3 | 16.2 | 16.3 | 17.8 | 15.7 | The radio's queue |
| A sync in progress | 0 | 0.8 | **7.3** | 6.1 | 2.7 | `normal` messages in 57% of the cases at p90, a closure in 29% |
| The sync | 10.1 | 10.1 | 10.1 | 10.1 | 10.3 | |
| Uplink | 12.8 | 13.7 | 13.6 | 14.5 | 16.3 | The radio's queue; two losses |
| Until the client knows | 3.2 | 3.7 | 4.4 | 6.5 | 9.1 | A robot that has just been paused |
| **Total** | **44.4** | **47.8** | **55.0** | **61.7** | **83.1** | |

## The radio

| Simulated | p50 | p97 | p99 | p99.5 | p99.9 | Robots' amplification | Kept |
|---|---|---|---|---|---|---|---|
| Before | 47.8 | 58.7 | 63.5 | 72.5 | 99 | 1.133 | |
| A radio without a queue, as a bound | 46.3 | 56.5 | 59.8 | 65.4 | 126 | 1.132 | |
| A third copy for the required robots | 48.8 | 61.7 | 67.9 | 72.0 | 94 | 1.231 | no |
| First copies to all robots before any second one | 47.7 | 58.4 | 63.6 | 75.5 | 94 | 1.133 | no |
| **One copy for the other robots, which the next closure repeats** | 47.6 | 57.8 | 61.8 | 68.7 | 94 | 1.105 | yes |
| All three | 48.5 | 60.0 | 65.8 | 68.6 | 94 | 1.203 | no |
| **That one copy, and parity in place of the second copy** | 47.4 | 58.0 | 60.5 | 63.2 | 76 | 1.074 | yes |

A third copy removes the losses and still raises the p99, because the radio is nearly full. A repair cannot help either: it needs a round trip, so that closure ends above 70 ms.
What was needed is more redundancy in fewer bytes. A closure is therefore cut into three shards with two rows of parity (`link/parity`). At 1% loss, three of five are lost
once in 100,000 times, and both of two copies once in 10,000. The pieces have 11% fewer bytes than two copies, and the third arrival of five is no later than the first of two.

- The shards are ordinary STREAM frames, and a row is never acknowledged as data. So credit, loss detection and P3 are unchanged, and a decoder that forgets a piece costs only time.
- GF(4) is the smallest field for three shards, and its multiplication is one table of 256 bytes.
- A leaf asks for parity with an extension. Released robots and C leaves get two copies as before.
- **The cost** is 14% more datagrams and 11% more wake-ups for each delivery of `site.yaml` (simulated, with ticks of 0.1 ms). Loss in the emulator is independent for each datagram; a burst of loss defeats parity and copies alike.
- Small data is sent three times in both directions, and a receipt counts as small up to 600 bytes: one that carried `applied` claims had only two copies. With the deltas of zone states sent three times, the simulated clearance p99 of
  `zones-no-faults.yaml` fell from 146 and 130 ms to 118 and 116, and its amplification rose from 1.10 to 1.18. The closure p99 of `slow-radio.yaml` was 276 and 235 ms, and is 233 and 226.

## Patches

The probe showed that **the leader never paced a patch**. Bulk data between relays yields for 1 s after safety data to a leaf, and since the last round the leader has no leaf.
Every gateway also wrote the patch in batches of 1 MiB, and the one that took the upload copied all of it in a few turns. With a patch every 2 s, on real processes and about 1,600 closures each:

| Variant | Closure p50 / p97 / p99 | The gateways' stages, p50 / p97 / p99 | Kept |
|---|---|---|---|
| Before | 56.2 / 79.8 / 113.5 | 11.1 / 32.1 / 57.9 | |
| Every gateway paces once it sees a `safety` message | 56.4 / 82.4 / 109.3 | 11.3 / 28.8 / 53.7 | |
| Payloads are synced from 128 KiB on | 56.0 / 86.5 / 104.8 | 11.2 / 33.3 / 50.2 | |
| **Both, and the upload is stored at 64 KiB in 2 ms** | 56.1 / 70.0 / 78.2 | 11.6 / 22.2 / 28.0 | yes |
| That, with 12% of the link instead of 25 to 58% | 56.6 / 72.4 / 90.6 | 11.8 / 22.2 / 36.3 | no |

Neither of the first two gains much alone, and the third was not measured alone. The prototype also cut each sync to 256 KiB, which the kept code does not.
A patch is accepted about 0.1 s later. One whose sender has a recent `safety` message is exempt, since the next would wait for it. The first patch of `closure-behind-patch.yaml` precedes that sender's first closure, and is paced until then.

## Commits

| Variant, on real processes | Closure p50 / p97 | The gateways' stages, p50 / p90 / p97 | Kept |
|---|---|---|---|
| Before | 56.6 / 72.2 | 11.9 / 17.4 / 23.3 | |
| Urgent receipts do not wait for an earlier commit | 56.4 / 69.6 | 11.6 / 17.3 / 23.3 | |
| That, and an urgent entry goes to every voter if an earlier one is uncommitted | 55.6 / 69.4 | 11.1 / 16.1 / 21.3 | no |
| **That, and it always does** (`Group.Expedite`) | 55.7 / 68.5 | 10.8 / 15.6 / 20.4 | yes |

The fastest three of five disks then commit, where one busy or stalled voter used to cost up to 5 ms. The two other followers sync about 90 more times a second, an estimated 4 to 5% of the gateways' CPU.
The third row is the one to take if that CPU matters more than 1 ms of the tail. Three commits of urgent receipts may be in flight, which bounds their rate on a slow ledger.

## Tried and not kept

| Simulated | Result |
|---|---|
| A robot delays the sync of `normal` messages by 50 ms, so that a closure's sync often covers them | p97 57.7 against 57.8. Only the busiest zone has a closure that often. |
| All robots sync `normal` messages at the same instants, every 100 ms | p97 57.8. A tenth of the closures still meet that sync, and another tenth a closure's. |
| Relays hold `normal` messages 120 ms longer | p97 58.0, and their p50 270 ms instead of 178 |
| The barrier waits 8 or 5 ms instead of 15 | p99 59.4 and 59.6 against 59.7, for 26 and 68% more commits of receipts |

## Not built

| Design | Why not |
|---|---|
| A second path through the standby | At once, it is the third copy above: 4 ms more at p99 on a quiet site, to hide a stall. After a timeout it comes a round trip late, and the failover does that already. |
| Followers' acknowledgements straight to the relays | It saves one hop of 0.8 ms, for 14 more datagrams a closure. Relays that do not vote would also have to derive targets, which only the state machine does. |

## What stands in the way

- **The median.** The simulator, which has no CPU time, gives 47.0 ms. Real processes add 7 ms: 2.1 are the lab's timer and ticks, and the rest about 0.5 ms for each wake-up on eight hops and three syncs. Only polling, or a closure without one of its commits, would remove that.
- **A sync in progress.** A third of the closures meet one at some robot, and a robot's disk serves one at a time. So the p97 is 10 ms above the median, in the simulator and on real processes, and that alone is 65 ms.
- **Stalls of the whole machine.** In two traced runs of 40 s, most closures above 75 ms fell in three or four moments at which syncs or turns of many processes took 20 to 90 ms. Two of those recurred, 5 and 38 s after the fleet's start. The file system's journal and writeback are the probable cause; that is not traced.
- **A robot's return to its preferred relay** costs the closures in flight 20 to 45 ms. That is about 0.3% of the closures in the first 20 s after a start. Taking the former primary's last offers would hide it, but the new primary checks a device's history only against its Attach.

## Wrong guesses

- That a third copy would remove the losses at no cost to the p99, and that fewer syncs for `normal` messages would shorten the wait behind a sync.
- That the late answers in the first seconds were the pacing of watches. They are robots that return to their preferred relay: the former primary's offer is dropped, and the new one starts with a window of 3.5 KB.

## Changed checks

`TestFactsShareACommandWhileAnotherIsInFlight` expected five receipts to take 2 commands. It is now `TestFactsShareACommandWhileOthersAreInFlight`, and expects exactly 4: three in flight, and one for the rest.
