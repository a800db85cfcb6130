# Credit: windows on packets, leased from one budget

## Problem

A node's buffer and rate must hold over all links, counting headers, retransmissions and ACKs, also while the node is paused
or has just restarted. The options below were weighed by counterexample. The measured figures are from the virtual network in
`internal/link`, which checks both limits on every datagram that is offered to a node.

| Option | Why not |
|---|---|
| A window of the advertised size on each link | Two relays offer a robot twice its buffer. |
| An absolute limit on stream offsets, as in QUIC | It counts neither retransmissions nor ACKs, so probes fill a paused robot's socket. |
| An absolute limit on bytes sent, raised by the receiver on a timer | Lost bytes need a resynchronization protocol, and idle leaves wake up to repeat grants. |
| **A window on unacknowledged packets, with a lease** | Chosen. ACKs already say what has left the buffer and what is lost, and they renew the lease. |

## Consequences

- A timeout proves nothing: the packet may be in a paused process's socket. Only a later acknowledged packet frees a lost
  one. So a full window can deadlock, and part of it is reserved for probes, which are spaced to last the lease.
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
