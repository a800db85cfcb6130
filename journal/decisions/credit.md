# Credit: windows on packets, leased from one budget

## Problem

A node's buffer and rate must hold over all links, counting headers, retransmissions and ACKs, also while the node is paused
or has just restarted. The options below were weighed by counterexample. The measured figures are from the virtual network in
`internal/transport/link`, which checks both limits on every datagram that is offered to a node.

| Option | Why not |
|---|---|
| A window of the advertised size on each link | Two relays offer a robot twice its buffer. |
| An absolute limit on stream offsets, as in QUIC | It counts neither retransmissions nor ACKs, so probes fill a paused robot's socket. |
| An absolute limit on bytes sent, raised by the receiver on a timer | Lost bytes need a resynchronization protocol, and idle leaves wake up to repeat grants. |
| **A window on unacknowledged packets, with a lease** | Chosen. ACKs already say what has left the buffer and what is lost, and they renew the lease. |

## Consequences

- A timeout proves nothing: the packet may be in a paused process's socket. Only a later acknowledged packet frees a lost
  one (but see "Late packets"). So a full window can deadlock, and part of it is reserved for probes, which are spaced to last the lease.
- ACKs are in flight too. A sender adds PING when they pile up. The threshold must exceed one ACK, or two small windows would
  answer each other forever.
- After a decrease, the packets in flight may exceed the new window and all be lost. Probes therefore use the old window
  until the sender confirms, and the receiver reserves it that long anyway.
- A retransmission is not charged for the bytes behind its hole, which would deadlock after a decrease.

## A robot's 64 KiB

The first plan was 4 KiB per link with two spare shares. After a restart a node may grant only its spares, and two are too few
for a primary, a standby and a replacement. Three shares of 3.5 KiB, the least that carries a full v1 datagram in every class,
leave 46 KiB for the primary. A 4 MiB patch then takes 3.64 s without the delay window; the rate alone allows 3.6 s.

The cost: a robot gets only one bulk datagram per round trip for 3 s after its start, and for up to 3 s after its primary falls
silent, until that window is free. Safety messages fit the small share and flow at once: replacing two silent relays and
exchanging a message with each took 96 ms. A robot that resumes after a long pause reconnects within 50 ms, because it checks
its lease before it reads its socket, and so has not renewed anything.

## A relay's buffer

Rates are proportional to windows, so there is one resource to divide and one invariant. Default windows change only when the
sum of weights crosses a power of two; otherwise every new link would change hundreds of grants. A blocked sender keeps its
surplus until another asks, so a steady sender does not wait a round trip every few seconds. Leaves compete separately, or one
leaf's report would take the surplus of the relay's upstream gateway.

With `surplus / (N + 1/2)` for each of N blocked senders, 4 MiB reached a 50 Mbit/s scanner that is a relay in 1.22 s. With
`N + 1/4` it takes 1.06 s. The line rate would allow 0.7 s: the rest is the share that stays free for new and idle links.
A 200 KiB buffer accepts 300 leaves within a second of its start. It cannot accept more than 375, at 512 bytes each.

## Late packets

A packet's credit was freed as soon as later ones overtook it by the reorder window, about 8 ms. No test had delayed packets on a full
window. With 2 to 50% of them late by up to 1 s, `TestLimitsHoldUnderFaults` exceeded the buffer in 69 of 200 seeds, and a plain transfer
did in 17 of 24. A sender cannot tell a late packet from a lost one, so every lost packet must keep its credit for 1 s. At 10 Mbit/s and
1% loss that is 12 KB on average, beside about 36 KB in flight, and data could use 40 KB of the robot's window.

| Option | 4 MiB on one link, 3 seeds | `idle-patch.yaml`, seed 2 |
|---|---|---|
| Before | 3.85 to 3.92 s | 4.57 s |
| Count them against the window | 4.59 to 4.86 s | 6.43 s |
| The same, with two spare shares instead of four | 4.05 to 4.33 s | 5.17 s |
| With one | 3.87 to 4.27 s | 4.92 s |
| With none, so no restart or new link has room | 3.79 to 4.15 s | 4.63 s |
| **Let them overdraw into the spare shares, by 7/23 of each window** | 3.85 to 3.96 s | 4.73 s |

- An overdraft for the busy window only made the slow robot 4 to 6% slower (39.5 to 40.7 s), because it stays at the steady window.
  In proportion to every window it takes 38.4 to 38.7 s, against 38.1 to 38.3 s before.
- Holding credit only on links that have shown a late packet was not built: the first incident would still exceed the buffer.
- A timer cannot free the credit, because the late packet may have reached a paused socket. An acknowledgement of a packet sent 1 s later does.
- A CLOSE can overtake packets too. Freeing the window at once gave 66,704 outstanding bytes in a directed test; the random one missed it.
- A path that drops large packets cost a whole window, and so 1 s, for each of the five detection rounds, and its test timed out. After
  half a window is overtaken, large packets now go one at a time.
- Overdrafts and the advance of a failover both use the spare shares, so the budget counts overdrafts and the advance waits. The successor
  of a busy primary keeps the standby's share until 1 s after that primary's last packet.

Afterwards 0 of the 200 seeds exceed the buffer; they include restarts and failovers.

### Small windows

Gateways with the default 16 MiB showed no cost beyond that of patches, but small ones give each leaf 512 to 1,300 bytes, of which
one lost receipt takes a third. Data then waited a second for room for a whole packet. The rows are closure p99 of `no-faults.yaml`, seeds 1 to 3, with other
gateway buffers: 69 KiB (the stock kernel's) with 3 gateways, 55 devices and a quarter of the closures and updates; the others with the whole site for 25 s.

| Variant | 69 KiB | 208 KiB | 1 MiB |
|---|---|---|---|
| Before overtaken packets counted | 107 to 159 ms | 184 to 1,167 ms | 105 to 131 ms |
| They count | 1,052 to 1,806 ms | 1,938 to 3,207 ms | 137 to 439 ms |
| A probe carries BLOCKED, and packets shrink by the overtaken bytes | 723 to 930 ms | 1,419 to 4,296 ms | 128 to 305 ms |
| Also no copies of receipts in such a window | 822 to 1,311 ms | 1,436 to 2,880 ms | 167 to 192 ms |
| **The probe, and urgent data takes any free room** | 175 to 303 ms | 1,219 to 1,716 ms | 130 to 250 ms |
| Also lost stream bytes count once instead of twice | 235 to 298 ms | | |
| Also an overdraft of 7/32 toward relays (prototype) | 105 to 169 ms | | |

The last row needs the relay to account for overdrafts, which would lower the number of links that a small buffer accepts by an eighth. It was not finished.

## Restarts: not closed

A new run grants the spare shares at once, although the previous one may have lent them. These rows were measured after start-up and
acknowledgements had been made faster, and are the mean and the maximum of the 12 patches of seeds 1 to 4, and the wipes that needed a refetch.

| Variant | `idle-patch.yaml` | Refetch after a wipe, `catch-up.yaml` |
|---|---|---|
| Neither fix | 4.18 s, at most 4.35 s | 2.43 to 2.61 s |
| **Late packets only** | 4.36 s, at most 4.58 s | 2.42 to 2.69 s |
| Also 4.7 KB that only a start may grant (prototype) | 4.82 s, at most 5.13 s | 2.92 to 3.17 s |

The prototype costs 15% of a patch's time and has room for one link in the first 1.4 s, so no standby. It is still not a bound: each start of a
crash loop grants those bytes again, and a relay with a small buffer needs more than its spare part for its links.

| Other option | Why not |
|---|---|
| Neither dial nor accept for 3 s after a start | A bound for any number of restarts, at no cost to patches. But the refetch after a wipe takes 4.50 to 4.91 s, against a limit of 2.5 s, and closure p99 in `catch-up.yaml` rises from 67 to 93 ms to 1.2 to 1.6 s. |
| The same, but 1.4 s on a leaf | 2.80 to 3.81 s, and 101 to 220 ms. This prototype kept the grants from 1.4 to 3 s, which would have to shrink for a bound. `faults.yaml` has 2.22, 2.32 and 2.56 s, against 2.5 s. |
| A mark on disk while the spare shares are lent, and wait only then | A sync before each start and each patch, and a restored disk lacks the mark. |
| Grants that grow with the run's age, so that short runs sum to the spare shares | The first link of 512 bytes would have to wait 0.1 s, and a full datagram 0.75 s, even with all four shares never lent. |

The systemd unit now waits 3 s after the node stops, and P3 names that time as an assumption. It gives the bound of the 3 s silence wherever the
unit runs the node, and costs nothing after a longer outage. The lab restarts nodes sooner than that, with the limits monitor on, and has not seen a breach.

## The window of a failed primary

The promise check kept finding devices that were 3.3 to 6.3 s late after a relay failure, on links of 5 Mbit/s with 3% loss and transfers in flight. A busy
primary held the whole buffer for 3 s after its last packet, and its successor had at most 10.5 KB. The rule that lets a restarted leaf grant its
buffer after 1.4 s proves the same of a silent relay, so the leaf now takes that window back then. Longest healthy delay in the simulator, seeds 1 to 4:

| Case | Held for 3 s | For 1.4 s |
|---|---|---|
| That site, bursts of 47 messages (1.7 to 1.9 s without faults) | 3.51 to 3.90 s | 2.26 to 2.46 s |
| That site, single `normal` messages (1.3 to 1.4 s without faults) | 2.39 to 2.62 s | 1.70 to 2.01 s |
| Two of five gateways pause during a patch | 2.05 to 2.38 s | 1.73 to 1.87 s |
