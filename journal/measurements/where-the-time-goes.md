# Where the time of a closure goes in the whole fleet

## The question

One machine holds one site of 633 nodes. It cannot show why closure p99 is about 165 ms with 38,000 processes, against 88 ms on `site.yaml`.
Which stage adds that time, are the machines busy or waiting meanwhile, and why are the slowest closures slow? And which stage gives way first
when the rate of closures is four times as high? The fleet needs about 80 machines of 8 cores ([earlier runs](several-machines.md#38000-processes)).

## Method

`kestrel.yaml` at `338df50d`, seed 7: 38,000 processes on 80 virtual machines of 8 cores, with `--split-sites 5 --gateway-machines 12`. It is **one run**.
A temporary probe logged the time at which each zone closure passed each stage, for each robot. It covers 7,326 of the 7,339 such closures that were accepted;
site-wide closures are not traced. A UDP exchange with the first machine aligned the clocks to within about 1 ms. CPU shares come from `/proc/stat` for seconds 20 to 50,
divided by the stacks of a 10 s profile of each machine. The hypervisor withheld a median of 8% of a machine's CPU, and up to 50%. Earlier runs had a median of 0.5%.

**The run failed.** Eight sites had closures of over 4 s, and `s32` answered nothing for over a minute. The checker reported 239,170 violations. Nearly all are deliveries that expired unconfirmed;
those that it listed are in `s32` and `s14`. 89 are fleet notices that were not `complete` although 95% had confirmed, probably because `s32` never verified its targets.

## The time, and its limit

The limit counts what the scenario's links and disks need: a hop between gateways takes 0.4 ms, a commit one round trip and a sync of 1 ms, the radio 10.2 ms each way and 0.9 ms
for the payload, and a robot's sync 10 ms. The jitter at the last of 24 robots, with two copies each way, adds 6.9 ms at the median and 9.1 ms at p99. A remote sender needs one WAN round trip of 40 ms.

| Closures | Count | p50, ms | p90 | p99 | Limit, p50 / p99 |
|---|---|---|---|---|---|
| All, with the site-wide ones and the unanswered ones | 8,517 | 72 | | **4,721** | 43 / 86 |
| Local sender | 6,720 | 69 | 141 | 1,805 | 43 / 46 |
| - 19 sites on one machine each, steal below 5% | 272 | 54 | 77 | 120 | 43 / 46 |
| - 13 such sites, steal 5 to 15% | 316 | 57 | 81 | 135 | |
| - 17 such sites, steal 15 to 30% | 688 | 69 | 265 | 4,143 | |
| - 6 such sites, steal above 30% | 121 | 191 | 8,511 | 24,129 | |
| - `s00`, on 9 machines with steal of 2 to 17% | 3,883 | 69 | 114 | 388 | 43 / 46 |
| Remote sender | 606 | 155 | 216 | 4,938 | 83 / 86 |

## Phases

Local senders. "Typical" is the closures between p45 and p55, and "slowest" the slowest 1%; each cell is their median, in ms. The left part is the duration of the phase at the last robot.
The right part is the time since the publish at which half of a closure's robots, 90% and the last one had finished the phase. The medians do not add up.

| Phase | Limit | Typical, steal below 5% | Typical | Slowest | Half / 90% / last, typical | The same, slowest | The same, slowest of `s00` |
|---|---|---|---|---|---|---|---|
| Client to proposal | 0.4 | 1.8 | 1.8 | 1,030 | 2.0 | 1,042 | 2.3 |
| Commit of the publish | 1.8 | 2.8 | 4.5 | 265 | 6.9 | 1,636 | 8.5 |
| Feed to the relay | 0.4 | 0.9 | 1.7 | -142 † | 8.7 / 9.7 / 10.1 | 1,181 / 1,339 / 1,545 | 12 / 16 / **198** |
| Wait in the relay | 0 | 0.1 | 0.1 | 322 | 8.8 / 9.9 / 10.4 | 1,246 / 2,676 / 3,379 | 12 / 17 / 223 |
| Downlink | 11.1 + 3.5 | 16.3 | 20.7 | 171 | 26 / 30 / 33 | 1,488 / 3,383 / 4,617 | 29 / 45 / 318 |
| Store on the robot | 10 | 10.2 | 10.4 | 107 | 37 / 41 / 44 | 1,643 / 3,808 / 4,628 | 40 / 66 / 351 |
| Uplink | 10.2 + 3.4 | 14.0 | 14.1 | 47 | 50 / 55 / 58 | 1,957 / 4,268 / 5,096 | 53 / 79 / 485 |
| Relay to the leader | 0.4 | 1.0 | 1.8 | 75 | 58 / 60 / 61 | 2,398 / 4,617 / 5,576 | 62 / 86 / 518 |
| Commit of the receipt | 1.8 | 4.0 | 5.8 | 242 | 64 / 66 / 67 | 3,036 / 4,786 / 5,955 | 69 / 92 / 523 |
| Leader to the client | 0.4 | 0.9 | 2.3 | 100 | 69 | 5,996 | 530 |

† A follower applied the entry, and fed its robots, before the starved leader did.

A typical remote closure is proposed after 48 ms, reaches the relay after 77, is stored after 112, and is confirmed after 155: [two WAN round trips](../decisions/remote-closures.md).

## What the machines did

| Share of a machine's 8 cores, % | Median | p90 | Highest |
|---|---|---|---|
| Computing | 9.5 | 14.8 | 23.4 |
| Sending and receiving; the test network's tunnel | 2.9; 1.7 | 4.7; 3.8 | 6.8; 6.5 |
| Disk: CPU; idle with a request | 3.6; 2.2 | 4.9; 3.6 | 6.8; 5.8 |
| Scheduling and wake-ups | 3.9 | 5.6 | 8.3 |
| The lab's emulator, application and probe | 3.4 | 4.6 | 5.5 |
| Waiting for the hypervisor | 8.0 | 34.1 | 50.1 |
| Idle, waiting for a datagram or a timer | 65.3 | 81.8 | 87.9 |

The 400 gateways used 61 cores, and the 37,600 devices 84. The leader of `s00`, the busiest process, ran for 0.64 s of each second and waited for a core for 0.16 s.
Of a typical closure's 69 ms, about 45 are the radio and the robot's sync, and 10 the two commits.

## Why the last were last

1. **A slower machine, amplified.** 61 of the slowest 68 local closures are in five sites, whose machines lost 17 to 40% of their CPU. The rest would still carry such a site, which needs at most 38% of a quiet machine.
   Yet the delay grows a hundredfold, and mostly before the proposal (24 of 68) or in the relay's queue (16). At 50% steal the site did not recover. The fault is in coordination: lateness causes further work.
2. **One late relay.** In the slowest closures of `s00`, 90% of the robots were done after 92 ms and the last after 523. In 24 of 39, the record reached that robot's relay late. A zone's robots are spread over all 12
   gateways, so each closure waits for the slowest of them, and a robot's standby does not step in for a delay below the failover time.
3. **Waiting for others** costs a typical closure 4 ms between the 90th percentile and its last robot, which is the radio's jitter.

So the median is within twice the limit, and p99 is not. Less work for each machine would help only indirectly. In this order: remove the amplification, repeat a late relay's work through another one, and shorten the commits.

## A second run did not start

The same machines were to run four times as many closures. On the machine with 50% steal, `sites start` failed for 3 minutes: the voters of its site did not answer, at a load average of 500, while
692 devices kept dialling gateways that had no ledger yet. That is the first cause again. The second question is open.

## After the admission window

The next question: with [admission by the backlog](../decisions/admission-window.md), and [a leader that serves no devices](../decisions/closure-stages.md), does a machine with steal still turn into seconds of delay, and which stage is then the longest?

The same method at `d6da4620`, on 80 other machines; one run of each load. The median steal was 3% instead of 8%, and the highest 36%, so **the two commits are not compared like for like**.
The second load has four times the rate of every kind of closure for 55 s, and kills no gateway.

| | `338df50d` | `d6da4620` | The same, 4 x closures | Limit |
|---|---|---|---|---|
| All closures, p50 / p99, ms | 72 / 4,721 | 66 / 218 | 106 / 623 | 43 / 86 |
| Local senders | 69 / 1,805 | 65 / 168 | 96 / 634 | 43 / 46 |
| - Sites on one machine with steal below 5% | 54 / 120 | 56 / 125 | | |
| - With steal above 30% (6 sites, and 3) | 191 / 24,129 | 110 / 680 | | |
| - `s00` | 69 / 388 | 68 / 126 | 139 / 677 | |
| Remote senders | 155 / 4,938 | 156 / 332 | 182 / 523 | 83 / 86 |
| Violations; deliveries pending at the end | 239,170; 137 | 275, all of P5; 0 | 159, all of P5; 0 | |
| Longest healthy delay | Never confirmed | 22 s | 18 s | |

**Both runs still fail,** each through one site. The machine of `s34` was full for 22 s, with 28% steal in that time and stalls of up to 0.8 s in a second. In the second run it was `s05`, at 20% steal.
Both sites recovered, and no publish went unanswered.

| Phase of a local closure, ms | Typical | Slowest 1% | Half / 90% / last, typical | The same, slowest | 4 x, `s00`: typical | Slowest |
|---|---|---|---|---|---|---|
| Client to proposal | 1.7 | 12 | 1.9 | 14 | 2.2 | 1.7 |
| Commit of the publish | 4.6 | 18 | 6.4 | 46 | 7.8 | 6.8 |
| Feed to the relay | 1.8 | 1.6 | 8.1 / 8.9 / 8.9 | 48 / 58 / 58 | 4.2 | 2.5 |
| Wait in the relay | 0.1 | 0.2 | 8.2 / 9.0 / 9.1 | 48 / 58 / 65 | 0.2 | **940** |
| Downlink | 18.7 | **76** | 25 / 28 / 31 | 72 / 105 / 150 | **43.6** | 21 |
| Store on the robot | 10.2 | 24 | 35 / 39 / 41 | 85 / 135 / 192 | 10.4 | 66 |
| Uplink | 14.1 | 17 | 48 / 52 / 55 | 103 / 157 / 206 | **30.4** | 24 |
| Relay to the leader | 1.8 | 2.8 | 56 / 58 / 58 | 124 / 172 / 214 | 4.5 | 1.9 |
| Commit of the receipt | 5.0 | 18 | 62 / 63 / 63 | 164 / 198 / 236 | 10.4 | 8.7 |
| Leader to the client | 2.0 | 4.8 | 65 | 249 | 4.5 | 3.4 |

The median machine computed for 10% of its time, sent and received for 3% and 2% more in the tunnel, used 4% for the disk and waited 3% for it, spent 4% each on wake-ups and the lab, lost 2% to steal, and was idle for 66%.
The leader of `s00` ran for 0.59 s of each second. At four times the closures it ran for 1.02 s, and its threads waited 0.60 s for a core.

## What stands in the way

- **The tail is now on the robots' side.** The downlink, which includes the wait until the robot's process runs, is the main excess in 29 of the slowest 68 local closures, and the robot's sync in 10.
  42 of the 68 ended on four machines with 14 to 36% steal. Hundreds of processes share such a machine, which real robots do not.
- **A full machine still costs seconds.** The delay now ends with the overload, but it is 13 s for a closure. That site's delay is not traced.
- **A remote closure** spends 40 of its 156 ms on the second WAN round trip.
- **At four times the closures, the busiest site gives way first in the radio's two directions:** 74 ms instead of 35. The shared radio and the test network's tunnel were not told apart.
  Its slowest 1% wait about a second in the relay, for under a tenth of their robots. 50 of those 70 fall in seconds 32 and 33, when paused and throttled robots have just returned, so the probable cause is their backlog of `safety` messages.

## After parity and offer batches

The same placement at `6fd82e2b`, on 80 other machines; one run. The probe traced 6,410 of the 6,746 local closures of a zone. Clocks were aligned by the least delay in each direction of the radio.
The median steal was 8.5% and the highest 55%, and two of the four gateway machines of `s00` lost 33 and 46%. **So this is like the first run, and cannot be compared with the second.**

**The run failed.** The machine of `s20` was full from the first second to the last, at 44% steal, and it had [no steady ledger](../bugs/full-machine.md) for over two minutes. 187 fleet notices were never accepted, which is the share of one of their
four senders, probably one in that site. Nearly all of the 1,394,387 violations are deliveries that were never confirmed. 1,441 expired at healthy devices, and 8 answers were `pending` although 95% had confirmed, probably because `s20` had not verified its targets.

| Closures, ms | Count | p50 | p90 | p99 | Limit, p50 / p99 |
|---|---|---|---|---|---|
| All | 8,517 | 92 | | **704** | 43 / 86 |
| Local sender | 6,746 | 87 | | 617 | 43 / 46 |
| - 13 sites on one machine each, steal below 5% | 243 | **53** | 69 | 128 | 43 / 46 |
| - 23 such sites, steal 5 to 15% | 693 | 55 | 82 | 270 | |
| - 14 such sites, steal 15 to 30% | 444 | 64 | 166 | 2,864 | |
| - `s00`, with steal of 7 to 46% on its gateways | 3,588 | 103 | 197 | 402 | |
| Remote sender | 607 | 181 | | 1,827 | 83 / 86 |

The indented rows and the phases have only the traced closures, which omit those that never finished. The columns are as in the first table of phases.

| Phase, ms | Limit | Typical, steal below 5% | Typical | Slowest 1% | Half / 90% / last, typical | The same, slowest |
|---|---|---|---|---|---|---|
| Client to proposal | 0.4 | 1.2 | 1.0 | 1.4 | 1.0 | 1.4 |
| Commit of the publish | 1.8 | 2.8 | 4.6 | 5.9 | 5.8 | 7.9 |
| Feed to the relay | 0.4 | 0.9 | 5.5 | 16 | 9 / 15 / 16 | 12 / 28 / 46 |
| Wait in the relay | 0 | 0.2 | 0.2 | 1.8 | 9 / 15 / 17 | 13 / 62 / 122 |
| Downlink | 14.6 | 16.3 | 21.4 | **96** | 26 / 36 / 42 | 34 / 198 / 342 |
| Store on the robot | 10 | 10.3 | 11.8 | 48 | 37 / 49 / 57 | 44 / 276 / 437 |
| Uplink | 13.6 | 13.8 | 16.2 | 39 | 52 / 66 / 74 | 59 / 314 / 475 |
| To the leader, and commit of the receipt | 2.2 | 4.1 | 8.5 | 18 | 65 / 78 / 82 | 79 / 346 / 495 |
| Leader to the client | 0.4 | 1.7 | 1.6 | 3.4 | 84 | 496 |

| Share of a machine's 8 cores in one minute of the load, % | Median | p90 | Highest |
|---|---|---|---|
| Computing, in user mode | 6.9 | 9.6 | 26.6 |
| In the kernel: sockets, disk and scheduler; network interrupts | 11.4; 2.3 | 14.9; 2.9 | 20.1; 3.5 |
| Idle with a disk request | 1.8 | 2.7 | 7.0 |
| Waiting for the hypervisor | 8.4 | 36.7 | 67.3 |
| Idle, waiting for a datagram or a timer | 68.5 | 78.9 | 87.2 |

**Why the last were last: a slower machine.** 57 of the slowest 65 closures have a machine with at least 18% steal on the path of their last robot. Half of their robots are still done after 79 ms.
The commits no longer give way: the main excess is the downlink in 21 of them, the robot's sync in 15, the uplink in 11 and the wait in the relay in 10.

On a quiet machine the median is 1.2 times the limit, and p99 2.8 times. What would help next is to repeat a slow relay's work through the standby, which [is not built](../decisions/closure-parity.md), and to end the second stable state of a starved site.
