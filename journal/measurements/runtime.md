# The runtime: what a wake-up costs

## Problem

A test machine runs 633 node processes. Each is woken 10 to 50 times a second and does a few microseconds of protocol work. The goal is about 20 us of CPU per delivery at about 10 deliveries per wake-up, so the cost of waking, waiting and syncing decides the result.

## Method

A throwaway program with `GOMAXPROCS=1` received one 1,200-byte datagram every 15 ms, 300 times, and answered it. It read `getrusage` before and after. In the "timer" case a deadline also fired 4.3 ms later. In the "sync" case another goroutine also wrote 2 KiB, called `fdatasync` on ext4 and sent a datagram.

The machine was a 32-core AMD EPYC virtual machine with Linux 7.3 and Go 1.26, lightly loaded by other work. Ranges cover three runs. An idle virtual CPU is slow to wake and its caches are cold, so a context switch costs 50 to 80 us here. The counts of switches transfer to other machines better than the times.

## Waiting for a datagram or a deadline

| Option | Echo | Echo and timer | Timer is late by |
|---|---|---|---|
| `net.UDPConn` with read deadlines | 158-212 us, 3 switches | 501-581 us, 14 switches | 0.97 ms |
| Blocking `ppoll` on the socket and an eventfd | 255-290 us, 5 switches | 412-491 us, 10 switches | 0.15 ms |
| **Go's poller on an inner epoll (socket and timerfd), raw system calls** | **85-107 us, 1 switch** | **128-187 us, 2 switches** | **0.09 ms** |

One switch per event is the floor. The extra switches belong to the runtime's monitor thread (sysmon):

- It sleeps while the process is idle. Any ordinary system call wakes it, and it then polls every 20 us until the process is idle again. A non-blocking call does not need it, so `recvmmsg`, `sendmmsg` and `clock_gettime` are raw calls.
- It also wakes for each Go timer. The poller's timeout is in whole milliseconds and rounds down, so a timer usually takes two waits. A timerfd avoids both.
- A blocking `ppoll` looks like the least machinery, but the monitor must take the processor away from it every time. It was the worst option for a plain echo.

The inner epoll has a second purpose. Go registers a socket for `EPOLLOUT` too, so each sent datagram is an event. The inner epoll asks only for `EPOLLIN`. This was not measured separately.

## Syncing

| Option | CPU of the process | Switches |
|---|---|---|
| `pwrite` and `fdatasync` as ordinary calls | 657-737 us | 10 |
| Both as raw calls | 403-481 us | 4 |
| **Raw `pwrite`, then `io_submit(IOCB_CMD_FDSYNC)` and an eventfd** | **207-248 us** | **2** |

Raw `fdatasync` stops the whole process for the 10 ms that robot flash takes, so it is only a reference. It does show what the last row hides: about 200 us of the sync now runs in a kernel worker, and is not charged to the process. **The machine saves about 40%, although the process's own counter shows 67%.** A comparison of CPU per delivery with another system must use machine-wide CPU time, or say so.

`internal/storage/aio` implements the last row and falls back to the ordinary calls. The raw write is enabled only in a process that is just a leaf, because the kernel may delay a write and the runtime cannot preempt a raw call. Reads use `RWF_NOWAIT`, which cannot block. io_uring was not tried: container runtimes often forbid it.

With an ordinary blocking call on one processor, other goroutines waited 0.27 ms on average (at most 0.8 ms) for the monitor to hand the processor over. The fallback is therefore slower but does not stall the node.

A sleeping monitor has a price: nothing preempts a goroutine that computes for long. The receiver wakes it after 8 reads in a row that did not wait. In a program that embeds the node on one processor, the daemon also wakes it before decoders and before handing over an entry.

## Turns

One lock guards the engine. The goroutine that has an event advances the engine and sends, instead of queueing the event for an engine goroutine. When goroutines contend, up to 16 events share one `Advance`. Waking the receiver is a goroutine switch without a system call.

After SIGCONT a finished job could advance the engine before the socket is read, and time out peers whose answers are waiting. A goroutine that finds the receiver more than 20 ms late therefore leaves the turn to it.

The clock is `CLOCK_BOOTTIME`. Go's monotonic clock stops during suspend, which would let a robot wake up and believe that it is fresh.

## The socket buffer

The first guess was that the kernel charges at most four times a datagram's length. A test that fills the advertised buffer disproved it: 64 KiB of 300-byte datagrams lost 14 of 218, because each is charged 1,280 bytes. The node now advertises a sixth of the granted buffer, the largest factor at which stock Linux (425,984 bytes) still allows a robot's 64 KiB. It asks for three times more than that, to cover tiny datagrams where the limit permits.

## Decoders in another process

A program on the Unix socket may be absent or may crash during a decode. Neither "accept" nor "reject" is true then, and a refusal is permanent. The decoder interface therefore has a third result, "unavailable", which leaves the message pending. The content types are in the configuration and are not registered by the program, because a message that arrives before the program connects would otherwise be confirmed undecoded.

## Footprint

`kernwick node` as a robot had 3.0 to 3.7 MiB of private memory after small messages, and 4.0 to 6.2 MiB after three 4 MiB payloads. It had 6 or 7 threads, against a goal of 5, whether or not `GOMAXPROCS=1` came from the environment. An idle leaf switched context 7 to 9 times a second.

`kernwick init` took 7.2 s for 38,040 nodes in 60 sites (one run), and wrote 453 MiB, nearly all of it one directory and two file system blocks per node. The 420 gateways share one 2.3 MB rosters file.

## A gateway's monitor thread

With 125 devices, the 8 gateways of `site.yaml` still used 2.3 cores, so their cost follows the publishes and not the deliveries. The Go runtime's monitor
took 15% of it and its scheduler 19%. Each cell is the gateways' CPU seconds for 19 s of traffic, on three 8-core machines. Closure p99 was 65 to 74 ms in all runs but one.

| Gateways | Machine 1 | Machine 2 | Machine 3 |
|---|---|---|---|
| 4 processors (before and after the other rows) | 48.4, 47.1 | 43.7, 45.7 | 56.7, 55.1 |
| 1 ms of timer slack for the monitor | 45.8 | 41.1 | 51.5 |
| 1 ms of timer slack for every thread, twice | 44.2, 46.4 | 41.5, 41.5 | 46.2, 53.1 |
| 2 processors | 48.2 | 45.6 | 52.8 |
| 1 processor | 40.3 | 33.0 | 43.8 |

**Timer slack is not used.** On the 32-core machine it saved 14% of the gateways' CPU time on `site.yaml` (37 to 41 s against 43 to 46 s, six
runs each), but acceptance p50 rose from 6.0 to 7.4 ms and closure p50 from 57.7 to 61.2 ms in every run. The likely cause is the scheduler's short sleep before it takes another
processor's goroutine, which gets the same slack. `TimerSlackNSec=1ms` in the systemd unit selects it; commit 4da4749 has it in the lab. Changing the processor count with the load was not built: that call waits for the end of a collection,
which is when the further processors are needed.
