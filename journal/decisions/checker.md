# The checker, the load driver and the simulator

## Problem

A wrong receipt is invisible from inside the protocol, so the promises have to be checked from outside, under load, at up to
340 million deliveries. Rare interleavings need thousands of runs that can be replayed. A checker that is lenient or
blind passes as quietly as a correct system, so the checker needs evidence too.

## One driver for real processes and for the simulator

| Option | Outcome |
|---|---|
| Goroutines and the HTTP client for real runs, and a second driver for the simulator | Rejected: two copies of queueing, sampling and fault timing would drift apart. |
| The goroutine driver under `testing/synctest` | Rejected: it is for tests only, and goroutine order is not reproducible. |
| One single-threaded driver with callbacks, behind `Clock`, `API` and `Fleet` | Chosen. Real runs serialize it with a mutex and make blocking calls on goroutines. |

Failover stays below `API`, so that real runs measure the shipped client. The simulator has to imitate that client, and its
first imitation was wrong: each request began at the route's first gateway, while the client begins at the one that answered
last. With a paused gateway each publish then lost 500 ms, the sender's queue grew, and `faults.yaml` showed 4.3 s for
healthy devices at 9 s. A real run of a 58-node copy showed nothing there, which exposed the error. Now it is below 1.5 s.

## Records and checks

- Raw answers are recorded, each with the interval of its request, and are judged afterwards. Judging while recording would
  save memory, but could not be tested on altered records. An answer may be older than another only if the requests overlap.
- The checker takes one message at a time and keeps a few bitmaps per message and site. Application logs then stream through
  it, one node at a time. Records are per sender and logs per node, so both can be split by machine. [scale.md](../measurements/scale.md) describes the merge.
- A move or a removal that overlaps a publish makes the expected set uncertain. The model therefore has a certain and a
  possible set, and the first listing by the API narrows them to one.
- The application's log cannot show a receipt before fsync, because the application may have read the message from memory.
  So each killed node's disk is opened offline, and must hold every message whose receipt was seen before the restart.
- A miss is 999999999 ms. `null` decodes to 0 in Go, and `1e308` reads as 1 to a script that matches `[0-9.]+`.
- Wrong guess: that a gap notice starts at a message that targeted the node. Three of 600 random runs failed that rule. In each,
  the notice was the remainder of a longer range and began right after the application's cursor, and only a relay could know its first
  target. That case is now allowed. The end must still be a target, and each target inside must really be missed.
- A tombstone's notice may start earlier. The first rule for that accepted any start and any reason, if the last message could be purged by the end
  of the run. Such a notice is adjacent or starts at sequence 1, and its reason is `expired`. The log has no times, so the purge
  must be possible before the device's next receipt from that sender, unless its disk was replaced afterwards.

## The simulator

A timing wheel with 100 µs ticks orders events, and all input of one tick is one batch for the engine.

| How a job meets the disk | Outcome |
|---|---|
| Run it at once and delay its completion | Data is durable too early, which hides a receipt before fsync. |
| Delay it by one sync time, then run it | Delays jobs that do not sync, and no fault can fall between two syncs. |
| Run it as a coroutine that waits before each sync | Chosen. |

Measured on a 32-core virtual machine that other builds shared:

| Run | Time on one core | Peak memory |
|---|---|---|
| One random run (mean of 20) | 0.45 s, a quarter of it in X25519 | |
| `small.yaml` | 4 s | |
| `slow-radio.yaml` | 9 s | 0.9 GB |
| `flat.yaml`, `faults.yaml`, `site.yaml` | 83 s, 132 s, 144 s | 8.7, 6.6, 6.5 GB |
| 3,165 nodes, 231,000 deliveries | 34 s | 3.5 GB |

The profiles are nearly all protocol code. In the last run 83% of the live heap is the in-memory disk, which keeps each file
twice and stores zero fill. Pages shared between the two copies are the next step toward tens of thousands of nodes.

## Does it find defects?

Defects planted in the product, 100 random runs each:

| Defect | Failed runs | Rule |
|---|---|---|
| The store never syncs | 37 | `P1 not_on_disk` |
| A receipt range covers gaps | 40 | `P1 not_handed_off` |
| Clearance ignores a later message on the subject | 99 | `clearance false_clear` |
| Clearance tolerates one blocking robot | 58 | `clearance false_clear` |
| A finished sync also confirms entries that were appended while it ran | **0** | |
| Clearance ignores restarts | **0** | |

The last two need a fault or a request within some tens of milliseconds, and random timing rarely hits that. The restart rule
is also weak by construction: from outside, a start is known to be registered only once a later message is confirmed, and by
then the robot has usually fetched the closure again. Faults aimed at publish times, and the simulator's exact knowledge of
registration, would raise both rates. Until then, unit tests of the inbox and the ledger have to cover these two.

The first 700 random runs of the real code had 13 failures. Three were the gap rule above. The others came from four causes:
two ledgers on one gateway shared their files, which lost accepted messages; leaves stayed with a relay whose disk had
failed; a delayed attempt of a publish committed after another attempt had been rejected; and bulk transfer used a fifth of a
lossy 1 Mbit/s link.
