# A site of 1,500 processes on 8 cores

## Problem

In the first complete run of `kestrel.yaml` the five largest sites lost their ledgers. Zipf's law gives site `s00` 56% of all zone traffic:
31 closures/s from one sender with one publish in flight, 17,000 deliveries/s and a 4 MiB patch every 3.6 s. We cut that site out as a
scenario of its own and ran it on 8-core virtual machines. These are single runs, and the machines differ by up to 2x: read them as directions.

## Wrong guesses

- **The disk.** 900 writers reached 18,000 to 33,000 syncs/s on those machines, and a probe beside the fleet synced in 1 ms.
- **Total CPU.** Commits took 60 to 160 ms while 1.6 of the 8 cores were idle, and the leader used 0.33 of one.
- **Priority.** A short EEVDF slice, niceness -5 and -12, `SCHED_BATCH` or `SCHED_IDLE` for devices, and pinned devices gained nothing. `SCHED_RR` stopped the fleet.

## Cause

The leader's turns took 11 ms on average for 2 ms of work. A trace of context switches showed why: in 3 s, processor 4 ran gateways for 2.8 s, and
a preempted gateway waited behind other gateways for 10.2 of 12.6 s. Gateways wake each other, so the kernel kept all twelve on one processor. The
niceness of -20 that the lab gave them did not separate them.

## Changes

"CPU" is the machine's, for 20 s of that site. The first rows ran for 12 to 14 s, without faults.

| Change | Closure p99 | CPU s | Notes |
|---|---|---|---|
| After the first burst and poll changes ([bursts.md](../decisions/bursts.md)) | 12 s | | Publishes queue without bound |
| Each gateway pinned to its own processor, the client at niceness -20 | 1.4 to 2.4 s | | Two processors each: 3.9 s. Devices kept off the gateways' processors: 2.4 s |
| The emulator sends a leaf's datagrams as one train; one closure sender | 2.7 to 5.2 s | 174 to 189 | With [fewer Raft rounds](../decisions/ledger-rounds.md). One sender is the harder, real case |
| Slow decay of the burst interval, and one poll per 580 ms | 1.4 to 3.8 s | 158 to 166 | |
| Facts applied once per message, streams coalesced, read delay follows lateness | 1.0 s | 147 | |
| A gateway with one processor wakes on 2 ms ticks; bursts up to 1,056 ms; cheaper handshakes | 0.57 s | 117 | Same machine as the row above |

Not separated: the rows that hold several changes. Tried and dropped: `GOGC=40` on leaves (fewer page faults, but 12% of a leaf's time in
the collector at 150 messages/s); a gateway on one Go processor (20% more deliveries per CPU-second on `site.yaml` at the same latency, but a
collection of a 400 MB heap or a 64 MiB upload would then stall the ledger, so the default stays 4; `GOMAXPROCS=1` selects it).

## What the lab does, and does not, take from the nodes

A train crosses the real socket when its first datagram is due. The leaf holds the others until their own times, so it wakes when a real leaf
would. A coarse tick only delays. With an emulated sync time, a leaf no longer wakes at the end of the faster real sync as well. The lab's
application writes one batch per burst and commits every 3 to 6 s instead of every second, unless the scenario has a power loss. That last change
makes the workload lighter, so CPU figures before and after it are not like for like.

## Collapse

When the machine is more than full, leaves time out, dial further relays and spend 45% of their time on X25519. The Noise library derived
the public key again for every operation; keeping the key halves that. A leaf now sustains 3 requests per second instead of 6. A site on a
machine that is too slow still changes its leader every few seconds until the load falls: a leader cannot tell its own slowness from everyone's.

## A loop device, and niceness that did nothing

The lab now syncs one block every 100 ms beside the nodes (`max_sync_ms`), which showed the first of two causes outside the product.
Each row is 25 s of site `s00` on the same five 8-core machines, whose speed varies from run to run.

| Change | Longest sync | Acceptance p99 | Closure p99 |
|---|---|---|---|
| Data directories on a loop device, as in all earlier fleet runs (two machines, three runs each) | 116 to 2,665 ms | 1.2 s to no answer | 1.6 s to no answer |
| On the machine's own ext4 disk | 6 to 21 ms | 88 to 2,134 ms | 0.3 to 2.5 s |
| Each gateway in a session of its own | | 38 to 545 ms | 0.26 to 1.6 s |
| That, with the group's niceness at -20 | | 109 to 3,985 ms | 1.9 to 33 s: the devices starve |
| Instead, devices kept off the leader's processor | | 140 to 1,654 ms | 0.7 to 2.4 s |
| Instead, gateways under `SCHED_FIFO` (three machines) | | 84 to 199 ms | 0.9 to 1.2 s |

A trace of the leader's processor during slow publishes showed the leader runnable at niceness -20, and devices at niceness 0 getting 30 to 45% of
the time. EEVDF places a waking task at the average virtual time, where it is eligible at once, so a stream of short wake-ups beats any weight.
With automatic grouping, a session is one entity, and all devices together compete as one.

A second series alternated the variants for 16 s each on five other machines, where the same work took 87 to 163 CPU seconds. Medians:

| Gateways | Acceptance p99 | Closure p99 | Longest delay |
|---|---|---|---|
| In the devices' session (10 runs) | 775 ms | 993 ms | 1.8 s |
| In their own (10 runs) | 145 ms | 960 ms | 2.2 s |
| In their own, at group niceness 5 (5 runs, **kept**) | 239 ms | 499 ms | 1.4 s |
| In their own, not pinned (5 runs) | 200 ms | 576 ms | 1.6 s |

The differences are within the machines' variation, except for the acceptance.

What remains is load. Of the 8 cores, the idle fleet takes 10%, closures 18%, `normal` messages 37% and patches 25%. The same site has a closure
p99 of 69 ms in the simulator. Transparent huge pages saved 0 to 19% of the CPU time, within the machines' variation, and raised a robot to 11.7 MiB.
