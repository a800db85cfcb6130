# The lab's link and disk emulator

## Problem

The lab must give 633 real processes on one machine the links and disks of a warehouse, and check promise P3 without
trusting the protocol. The CPU time of those same processes is a headline figure. On the development VM (32 vCPUs, AMD
EPYC) a wake-up costs 50 to 90 us of CPU, far more than handling a datagram, so the emulator's cost is its wake-ups.

Figures below come from that VM while other builds and tests ran on it (load average 20 to 55). Differences under about 15%
are noise.

## Where the emulator runs

| Option | Why not, or why |
|---|---|
| `tc netem` and network namespaces | Needs root, and cannot see what a receiver has consumed, so it cannot check P3. Not built. |
| A proxy process | Two more system calls and a wake-up for each datagram, and one process carries a whole site. Not built. |
| In process, each receiver holds its datagrams | Each leaf wakes twice for a datagram: on arrival and at its delivery time. Not built. |
| **In process, the relay holds both directions** | A leaf wakes exactly when a real one would. The timers go to the few processes that are awake anyway. |

Queues, fault flags and monitors are atomics in one mapped file. There is no lock, because any process may get SIGSTOP or
SIGKILL at any instruction.

The price: a relay that is killed or paused loses the 10 to 15 ms of datagrams that a real network would still deliver, and
relays wake more. In `small.yaml` one gateway had, in 2 s, about 1,620 wake-ups with work for the node, 970 only to take a
datagram into the delay line, and 550 only to send held ones. `Usage.EmulatorWakeups` counts the last two kinds, since the
emulator's share of CPU (2.3% in `small.yaml`) covers only its own code. That code takes 0.51 to 0.56 us for a datagram to
a leaf, with no allocation (`BenchmarkSendToLeaf`).

**Tried and dropped:** a relay whose next tick is less than 1 ms away sleeps until then without listening to its socket.
Wake-ups on arrival fell from 968, 869 and 740 to 484, 562 and 428. Gateway CPU was 174, 172 and 149 ms/s without it, and
172, 151 and 153 ms/s with it, in alternating runs: within the noise. It also delays the node's own wake-ups by up to 1 ms.

## Shared queues and the future

A queue is one number, the time until which it is busy. The obvious code reserves each queue at the time at which the
datagram will reach it. A robot throttled to 256 kbit/s then reserves the shared radio 900 ms ahead, and every healthy robot
waits for it: the emulator would create the slow-peer drag that the lab is meant to measure.

- Charging every queue at the time of the offer, and taking the latest exit, has no such fault. But it overlaps the waits in
  two congested queues, and so flatters the product.
- A calendar of time slots for each queue is exact, but costs kilobytes for each node and a scan under backlog.
- **Chosen:** a datagram enters a queue at most 2 ms before it reaches it, and otherwise waits in the delay line and continues
  later. Without backlog it crosses the whole path in one step. A simulator drives the same `Advance` with events.

Queues drop a datagram that could not arrive within the maximum lifetime *including* the latency that follows. A bound of
exactly 1 s would let a full queue accept datagrams only to have all of them expire afterwards.

## The P3 monitor

The rate limit is a virtual-scheduling counter (GCRA) for each receiver. A sender can be descheduled between reading the clock
and updating the counter, so the check uses the latest time that any sender has seen.

One counter of outstanding bytes would leak whenever a process is killed or the kernel drops a datagram, and every leak ends
in a false alarm. Resetting it on a timer would blind it to a paused receiver, which is the case that matters. So there are two:

- Bytes that a sender holds are counted by the 62.5 ms period of their offer, and expire with the packet lifetime.
- Bytes in the socket or held by the receiver never expire. Whenever the receiver finds its socket empty, and when it
  restarts, everything enqueued before is declared consumed.

Loads and stores are ordered so that a race can only undercount, by the datagrams of one batch.

Between machines the monitor is weaker: the rate is checked for each sending machine, and the buffer from the moment of the
read. Summing by arrival time would report every burst after a pause, and the machines' clocks differ by tens of milliseconds.

## Power loss

| Option | Why not, or why |
|---|---|
| Hold writes in memory until the sync | Every kill becomes a power loss. That hides the worst defect: a restarted node reads unsynced data, confirms it, and then loses power. |
| A FUSE file system or `dm-flakey` | Needs root or another process. |
| **An undo journal on disk** | Unsynced writes stay readable across a kill, and stay losable. Hard links mirror the directory as of its last sync. |

The journal adds about four system calls to each write, so it is on only if the scenario has a `power_loss` fault.

To check that it bites, leaves were built with a file sync that does nothing. With 25 power losses in 6 s the checker reported
675 violations of P1. The same binary with `kill` in place of `power_loss` gave none. The real binary gave none in 142 disk
audits of 16,952 confirmed deliveries.

## Start-up

`site.yaml` (633 processes) was ready after 2.05, 3.20 and 2.86 s, and `lab down` took 0.5 s. `small.yaml` takes 1.5 s.
Relays start first, so that no leaf begins with a handshake backoff. Readiness is read from the mapped file.

CPU time comes from each process's CPU clock and from `wait4`. `/proc/PID/stat` rounds down to 10 ms twice, which would lose
about 6 s over 633 processes.
