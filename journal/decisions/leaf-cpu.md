# CPU time per delivery

## Problem

`peer-saturation.yaml` gave about 10,500 deliveries per CPU-second against a target of 40,800: 56 us per delivery on devices and 38 us on gateways.
A whole-machine profile (`perf record -e cpu-clock -g`) had no hot spot. Counting events explained more than sampling did:

- A robot switched context 120 times a second for 15 bursts. `strace` showed the sequence: the first datagram, a read delay every 4 ms, an
  acknowledgement, the end of the sync, and the relay's acknowledgement of the receipt.
- A burst of 10 messages cost a device 430 us after the first changes, and a burst of 2.6 messages on the busiest site of `kestrel.yaml` 420 us.
  The cost is per burst. Hundreds of processes share a cache, so each wake-up starts cold: SHA-256 of 1 KiB took 1.1 us, and CRC-32C 0.5 to 0.7 us.

## Method

The same binary gave 10,400 to 13,800 in consecutive runs, because other work shared the host. Alternating runs could not resolve 5%.
Each row below therefore ran both binaries **at the same time**, on 8 cores each, and then again with the core sets swapped. The scenario is 10 s of
half of `peer-saturation.yaml`: 4 gateways and 313 devices. A cell has the change in CPU time per delivery for both pairs. Under 2% is noise.

## Attempts

| Change | Devices | Gateways | Kept |
|---|---|---|---|
| The receipt carries the burst's acknowledgement, so it elicits none itself (`Link.DeferAck`) | -3.9, -7.0% | -4.1, -7.0% | yes |
| The read delay lasts until the expected end of the burst | -4.1, -5.0% | +0.1, -1.0% | yes; it now serves networks without quiet datagrams |
| `UDP_GRO`, and one `recvmsg` per message into a packed buffer | -8.4, -0.8% | -11.5, -3.1% | yes |
| Recycled payload copies and headers | -7.5, -8.1% | -1.4, -1.0% | yes; a robot's peak fell from 5.4 to 3.2 MiB |
| No pending Go timer, so `epoll_wait` needs no kernel timer | -1.3, -0.1% | -0.3, +1.7% | yes, though within the noise: it removed a goroutine |
| A gateway waits up to 5 ms in `ppoll` instead of in Go's poller, which wakes a second thread each time | -0.2, -1.4% | -3.6, -5.7% | no, see the next row |
| The same, once gateways had 1 ms of timer slack (four pairs) | +0.9 to -0.7% | -1.1 to -3.1% | no: acceptance p50 rose by 0.7 ms. Probably a goroutine that the receiver had readied waited for the scheduler's 3 us sleep, which the slack stretches. The slack was later dropped, and this wait (commit 961086c) was not measured again |
| Zero fill in 32 KiB instead of 4 KiB writes | -2.0, -3.9% | +0.4, 0% | yes |
| **Quiet datagrams** (below) | **-23.1, -19.5%** | +0.6, +2.6% | yes |
| Six small changes together: deadlines inside the timer heap, a route cache in the emulator, no clearing of acknowledged bytes, no first `io_getevents`, two allocations | -0.2, +0.2% | -1.0, -0.3% | only the allocations |
| Profile-guided optimization, from merged profiles of every node of this scenario and of `site.yaml` | +1.0, +3.3% | +0.3, +1.9% | no |
| Huge pages for the program text | -0.4, -0.6% | -1.0, 0% | no |
| Huge pages for text and heap, on a 1,000-node site with 11 messages/s per device | -3.7, -6.4% | +0.9, -1.6% | no: 2.4 MiB more on each robot |
| Bursts of 20 messages instead of 10 (one pair, before quiet datagrams) | -10.7% | +2.3% | no: broadcast p50 118 to 313 ms |
| Quiet bulk datagrams, except those with a PING, on a site with a patch every second | -6.2, +1.5% | +6.6, +8.4% | no: each change of the mark splits a GSO message |

All kept changes, with the ledger's and the links' changes of the same hours, against the code before them, in simultaneous pairs on a contended host.
The first two rows still had the `ppoll` wait.

| Scenario | Deliveries per CPU-second, before | After | Devices | Gateways |
|---|---|---|---|---|
| Half of `peer-saturation.yaml` | 10,051, 10,084, 10,053 | 13,124, 13,386, 13,912 | -32 to -36% | -12 to -16% |
| 20 s of `site.yaml` | 2,369, 2,341 | 2,539, 2,521 | -9% | -5% |
| 12 s of the 1,000-node site | 2,786, 2,720 | 2,900, 2,836 | -9% | +3%, cause not isolated |

## Quiet datagrams

A burst takes 2 to 10 ms on a device's link, so the device woke for its first datagram and again for the rest. An experiment in which the emulator
delivered each burst at its end saved 26% of the devices' time. That would have taken real work from the device, so the product needed its own way:

| Option | Why not, or why |
|---|---|
| `SO_RCVLOWAT` | UDP ignores it. |
| The device stops listening until its next burst | The first closure after a calm period would wait. |
| A second port for bursts | A change of wire format v1, and a second mapping in every NAT. |
| **A DSCP mark, and a second socket on the same port** | A classic BPF program on the `SO_REUSEPORT` group steers marked datagrams to a socket that nobody waits for. It needs no privilege, and older devices ignore the mark. |

Only `normal` data is marked, and never the last datagram of a burst. If that one is lost, the relay's probe wakes the device, as after any tail loss. The device
sends itself one datagram of each kind at start, and closes the second socket unless both arrive where they should.

The gain needs long bursts that arrive in order. With jitter, and with 2 or 3 messages per burst that often begin with `safety` data, devices saved only 0.7 to 3.5%
(`site.yaml` and the 1,000-node site). The simulator ignores the mark; the link's tests and the emulator model it.

## The first second

An idle device got a `normal` message at once, so the first broadcast woke 625 devices and started 625 syncs together. The one sender then needed seconds to
work off its backlog. Acceptance p99 over 3 s of the full scenario, in ms:

| First message to an idle device | Runs | Kept |
|---|---|---|
| At once | 237, 216, 433 | |
| At once, with a least interval of 66 ms | 129, 129, 110 | no |
| **In its phase of 33 ms** | 11, 101, 127 | yes, from 128 targets |
| In its phase of 66 ms | 92, 12, 49 | no: it doubles the wait of every lone broadcast |

## Wrong guesses

- **Removing a hot instruction removes its cost.** A profile charges a cache miss to the first reader. After the six small changes, the next reader had it.
- **The first wake-up of a burst costs 8%,** from the scheduler's share of the profile. It was 26%: the whole receive path ran cold twice.
- **Bulk data dominates the busiest site.** Without its patches, 12 s of the 1,000-node site needed only 11% less CPU time.

## What is left

A burst now wakes a device twice, for the data and for the end of the sync, which is the least for a prompt receipt. Of a device's time, the Go scheduler and `epoll_wait` take 15%,
the lab's application 16%, the receive path 18%, reading the socket 11%, the receipt's send 11% (mostly waking the gateway), and the write and sync 13%.
Gateways spend 23% in `sendmmsg`, which on loopback includes the receiver's stack and wake-up. Their ledger and API costs follow the publishes, not the deliveries.

Not built: a second gateway socket on which the emulator collects receipts without a wake-up (estimated 3%), `CLOCK_BOOTTIME` without a system call (1.4% of a device's
profile), and recycled segments.
