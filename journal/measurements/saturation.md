# Where the time goes in two saturated sites

`saturation-two-sites.yaml` sends 150 messages a second to 1,266 processes on one machine of 32 cores and one disk. 5% of the devices pause for 15 s. No healthy device may wait over 2 s.
A temporary probe logged each message at every stage, at every gateway and for a sample of devices. Unless a section says otherwise, the figures are single runs on a shared machine with other work.

## Stages

Times are p50 / p99 in ms.

| Stage | Who waits for what | Rate limiters, 5% steal | [Window](../decisions/admission-window.md), 2% steal |
|---|---|---|---|
| Client's window | A Publisher, for `Retry-After` and its one message in flight | **13,209 / 46,770** | 0 / 3 |
| To the leader | Gateway, and a WAN round trip for the other site's targets | 54 / 860 | 49 / 504 |
| Admission | The publish, for tokens or for room | **321 / 14,135** | 0 / 14 |
| Commit | The leader, for syncs behind those of the devices | 14 / 338 | 9 / 313 |
| Feed, local; over the WAN (p50 / p90) | | 2 / 13; 25 / 46 | 2 / 9; 25 / 37 |
| Hold in the relay (p50 / p90) | The device's next burst | 113 / 321 | 117 / 443 |
| Offer to receipt | Credit, the radio, the device's sync | 70 / 473 | 83 / 664 |
| Longest healthy delay | | 49,600 | 3,286, at a returning robot |

The border gateway and the feeds were never the limit, and no gateway discarded its socket's queue. Lost packets stayed at the scenario's rate, so lateness caused no retransmission.

## Causes

| Cause | Evidence | Change | Test |
|---|---|---|---|
| Admission throttled for slow syncs | Rate of 19/s for most of the run | A window on the backlog | `TestSlowSyncsDelayPublishesOnlyByTheirLength` |
| Zero fill behind bursts of up to 32 KiB | By construction each byte is written twice. The disk's total fell far less than by half, because syncs became more frequent. | No fill while writes average over 8 KiB | `TestZeroFillStopsWhileMostWritesAreLarge` |
| A robot synced 50 ms after a burst's first offer | 6 syncs/s where scanners had 3 | Each normal offer postpones the sync, for up to 200 ms | `TestLongBurstOfNormalOffersSharesOneSync` |
| Holds shrank until the next stall | 10 syncs/s per device again 10 s after each stall | A half-life of 30 s above 100 broadcasts/s | `TestBackoffLastsWhileBroadcastsSaturateTheSite` |
| A stall of the shared disk changed both leaders | They resigned 41 ms apart | None resigns while no quorum is ahead of it. That still happened in a run with syncs of over 1 s. | `TestStallOfEveryDiskChangesNoLeader` |
| A report for each receipt of a returning device | The leader's turns took up to 250 ms | 800 reports/s for old messages | `TestReturningDevicesShareTheReportsOfOldMessages` |
| A link's bucket held 7 ms of its rate | The slowest robots waited for tokens for two thirds of their catch-up, at half of the rate | 3/8 of the window. With turns of 12 ms, simulated: 5.5 to 3.7 s, where the link needs 2.6 | `TestLateRelayStillUsesMostOfTheRateForABacklog` |
| Backlogs came after all live bursts | Gaps of over 40 ms made up half of a catch-up at the leader | They alternate while CPU time is short | `TestBacklogAlternatesWithTheNormalDataOfOtherLeaves` |
| A late device delayed its reads until chunks filled 65% of its link | Round trips of 33 to 38 ms at slow robots, and 29 at others | No read delay for a backlog | `TestReadsOfASlowBacklogAreNotDelayed` |
| A Publisher kept 16 messages in flight when answers were late | The client's window took 7 s at p90 while commits took 1.2 s | 48 KiB for `safety` | `TestLateAnswersLeaveClosuresTheInitialWindow` |

Only the first change was large enough to show by itself in real runs. Each other test fails without its change.

## Results

A separate machine of 32 AMD EPYC cores, with the two commits alternating. The drain was cut from 40 to 10 s. Cells list seeds 8, 9 and 10. The second commit also has other changes,
such as voters that serve no devices.

| Longest healthy delay, ms | `b12cfc4c` | `39eaf882` | Steal |
|---|---|---|---|
| `saturation-one-site.yaml` | 1,110; 1,304; 1,320 | 1,161; 1,034; 1,108 | 0 to 2% |
| `saturation-two-sites.yaml` | 12,324; 14,364; 12,411 | **1,874; 1,995; 1,454** | 0 to 5% |
| Its violations | 1,462; 2,398; 2,086 | 0 | |
| Its devices, CPU s | 287; 286; 270 | 250; 251; 236 | |

**Two sites pass without a margin.** These runs failed:

| Build | Machine | Steal | Longest healthy delay, s |
|---|---|---|---|
| The window and the zero fill | Separate | 6, 23, 28% | 7.4, 11.8, 16.5 |
| Those, the paced reports and the larger bucket | Separate | 2, 11, 38% | 3.4, 7.8, and deliveries that a drain of 12 s left unconfirmed |
| An early window | Shared | 37% | Syncs of 2 to 3 s; both leaders resigned, and 1,389 publishes were never accepted |
| Every change | Shared | 7% | 7.3. The return of the paused devices stalled the disk for 3 s. |
| Every change, data on tmpfs | Shared, busy | 1% | 2.3, without a violation |

**New seeds miss twice in three runs.** `a102d81a` and `8d02c9a2` alternated on the separate machine, with the unchanged file and the seeds 3101 to 3103, on which nothing was tuned.

| Two sites | `a102d81a` | `8d02c9a2` |
|---|---|---|
| Longest healthy delay, ms | 25,033; 12,136; 11,117 | **2,874**; 1,461; **2,003** |
| Violations of P5 | 2,840; 1,003; 1,087 | 30; 0; 0 |
| Steal, % | 10.2; 1.4; 0.3 | 2.3; 0.8; 0.1 |
| Longest sync of the shared disk, ms | 133; 173; 94 | 354; 55; 342 |
| Deliveries per CPU-second | 9,952; 11,627; 12,169 | 12,859; 12,978; 13,442 |

Both misses had a stall of the disk.

**Half of the cores.** One site on 6 cores of the shared machine, with 20 closures a second, and 150 broadcasts a second for 10 s. It carried about 60 a second, refused the rest until their senders repeated them,
and delivered all that it accepted. Closures had a p50 of 137 ms, a p99 of 453 ms and a **maximum of 705 ms**, against a target of 500. Two earlier builds had a p99 of 746 and 627 ms.
In those two, delays were normal 1 s after the last repeated publish. The probable cause of the maximum is the initial window of 80 broadcasts, which starts before any closure is late.

## Limits

**A returning robot.** It needs the 2,550 messages up to 2 s after its return within 4 s. Each takes about 1,225 bytes of the 1.07 MB/s that it grants, so they need 2.9 s. The worst of 38 robots
must therefore use 75% of its link, stalls of the disk included. Its window of 36 to 40 KB allows that only while round trips stay below 45 ms, of which the radio takes 25.

**The disk.** 1,250 writers of 22 KB at 8 syncs/s, without Kernwick, had a median sync of 120 ms. With 54 KB at 3.3 syncs/s it was 1 to 5 ms, with stalls of 200 to 1,100 ms in two of five runs.
The devices write 190 MB/s of payload, and the disk 320 to 370 MB/s.

Wrong guess: that deleting segments causes the stalls, since they began after 8 s and the file system issues discards. A run without deletions had fewer, but the plain writers stalled with and without them.
Preallocating a segment cut the discards to a quarter and was not built.

**Larger loads** were computed and not run. Three sites need 375 MB/s for payloads and the lab's logs alone, which is this disk's limit. A robot's link carries 875 such messages a second,
so at 150 a second no pause above 21 s can meet the 2 s, and at 300 a second none above 9.7 s. The 20 s of `kestrel-saturation.yaml` need 94% of the link.
