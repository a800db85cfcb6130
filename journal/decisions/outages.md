# The causes of late deliveries in random runs

## Problem

68 of 10,200 random runs missed the [2 s of P5](delay-rule.md), and no cause had been traced. `lab sim --log packet` now prints each packet with
the sender's windows. About 150 late deliveries were traced with it. Elections and the choice of a relay have entries of their own.

## Causes

| Cause | Cost | Mechanism |
|---|---|---|
| A burst of loss took a whole window, and P3 holds that credit for 1 s | 1 s per burst | A flight limit: half of the credit that is left, and a third after an outage |
| A stopped clock gave one round-trip sample near 0. Every later one looked like a queue. | Bulk data at one datagram per round trip, for up to 2 min | The base needs two independent samples, and drops those beside an impossible acknowledgement delay |
| Uploads took turns, so a sender's first payload ended with its last | 2 to 4 times the transfer | Fair queueing by whole payloads |
| Bulk data toward all relays had a quarter of a 50 Mbit/s gateway | Up to 4 s | No such limit below 100 Mbit/s |
| Tunnels were tried on probe timeouts. A busy link has none, and a burst of loss moved a LAN link's data onto the WAN. | 2 s; 0.8 s | Path probes on a timer. Data moves only to a path that has proved better. |
| A relay that restarted dropped its peers' packets until their lease lapsed | 2 s | A stateless reset starts a dial |
| A revocation charged the packets that the reorder allowance had covered, so not even a probe fitted | 2 s | They stay exempt |
| A working former primary could not confirm the revocation after three losses | 1 s at 3.5 KB | The same exemption |
| A leaf kept a dead primary's whole allowance | 1 s at 3.5 KB | It keeps one datagram for each packet that it found missing |
| A window of 3.5 KB carried one datagram, and lost credit cut closures into pieces of 140 bytes | Half of the rate | One rule cuts a datagram to the room in the window |
| A relay with a full disk dropped payloads | 4 s | It forwards from memory, and reports itself stale after 16 MiB |
| A pull waited at a relay that lacked the payload, or pulled it from the requester | 1 s | A rejection |
| A throttled source never stalled, and kept its WAN feeds | Up to 5 s | Pulls and feeds leave a link with a standing queue |
| A restarted gateway took back its WAN feeds with an eighth of its buffer | 1 to 2 s | It waits 3 s |
| The Raft log for a restarted voter blocked its feeds | 1.3 s | Safety data gets every third packet |
| A relay pulled a payload from its start while a device waited for the end | 1.5 s | The pull starts at that offset |
| A new relay sent again 50 closures that waited on the device behind a patch | 1 s | It offers them without payloads |
| A backlog of closures on a link of 1 Mbit/s was sent twice | 0.8 s | No copies while the rate, or the window, limits safety data |
| A dead upstream and its successor held all of a small relay's buffer, and a leaf had 840 bytes | 1.4 s | Relays leave 1/32 to leaves |
| Dials drew lots for a leaf's request rate, and one lost 27 times | 10 s | The longest wait goes first |
| The leader of 8 gateways sent 7 copies of 64 MiB | 3.8 s, or 6.6 s beside closures | A chain of gateways for payloads of at least 0.1 s of the link: 3.1 and 3.2 s |
| A relay left its site's throttled only gateway for a fallback, but kept it as a detour. Without a subscriber, the fallback never showed a route. | As long as the fault | The relay subscribes before it takes a detour |
| A pull waited at a neighbor although the feed had a new upstream | 1 s | An idle pull follows the upstream |
| The new link to a restarted primary cancelled the timeout of its old window | 0.7 s | The budget keeps that timeout |
| A gateway dropped the first claims from another site | Up to 2 s | Claims are repeated when a feed is loaded |

## Wrong guesses

- The first list of suspects was serial timeouts. The two largest causes were the lost window and the stopped clock.
- A flight limit of a third for 2,000 packets after an outage halved a robot's catch-up: `return-in-overload.yaml` failed in 3 of 6 seeds. It now
  recovers within a few round trips.
- A gateway that held itself for stale subscribed at one that subscribed at it. That cycle had been short, and a hold of 3 s made it a miss. A gateway now never skips itself.

## Variants that did not win

Each row counts the runs that add more than the given delay. The seeds were filtered for bursts of up to 200 ms, and in all but the last row also for 512 KiB payloads.

| Variant | Seeds before the filter | Delay | Without | With |
|---|---|---|---|---|
| A flight limit of a quarter | 36,000 | 1.2 s | 29 | 35 |
| Also a fifth after an outage | 36,000 | 1.2 s | 29 | 29 |
| At most 45% of a large leaf's buffer for its primary | 36,000 | 1.2 s | 29 | 42 |
| A quarter of a relay's buffer after a start, not an eighth | 36,000 | 1 s | 64 | 74 |
| A pull stalls after 0.5 s, not 1 s | 54,000 | 1.2 s | 41 | 38 |
| No idle timeout for pulls (adopted, as it deletes a rule) | 36,000 | 1 s | 64 | 61 |
| An outage does not make a primary busy | 18,000 | 1.2 s | 59 | 63 |

`lossy-failover.yaml` is close to its limit. A robot with 3% loss has about 13 KB of lost packets in its buffer's account, and a dead primary's 43 KB for
1.4 s. Format v1 fixes both times. A successor that inherits the busy window lowered the seeds with more than 1.7 s from 29 of 42 to 17 of 39. Sending no copies meanwhile gave 20 of 39.

## The reference schedule

Three things that the scenario forces were missing from it.

- Bursts of loss start with a fixed probability per datagram, so each datagram closes its link for a mean of 0.2 ms. That halves a link of 50 Mbit/s.
  The rate now includes that mean, as it includes steady loss. A run with more bursts than the mean gets nothing.
- It gave promoted data strict priority, although one sender must not block another. `normal` messages now get a third of the link. That is stricter for them, and later for a closure behind a patch.
- A message to an empty zone of another site waits for that site's ledger like any other, and so do the sender's later ones. The reference had skipped it.

The time to copy a payload to a second voter was tried and removed: delivery could overlap it.

## Results

The goal of 10,000 random runs without a miss is not reached: 1 or 2 in 10,000 still miss. No row's seeds were used before it.

| Commit | First seed | Runs | Runs that miss P5 | Other violations |
|---|---|---|---|---|
| `558e77e` | 3000000 | 30,000 | 3 | 0 |
| `c560e8b` | 3100000 | 10,000 | 3 | 0 |
| `c560e8b` | 3110000 | 20,000 | 1 | 0 |
| `8df9150` | 3200000 | 10,000 | 3 | 0 |
| `8df9150` | 3210000 | 20,000 | 2 | 0 |

The seeds of the last two rows are 3201280, 3204063, 3207406, 3210857 and 3221056. They exceed the limit by 0.05 to 0.28 s, and are not traced.
The misses that were traced last are of five kinds:

- Bursts of loss far above their mean close a link for 2 s of a transfer of 512 KiB.
- Two relays of one device fail within a second. The windows of both stay reserved, and leave little for a third.
- An election among voters of different sites meets bursts of loss, a change of voters, or a second fault.
- A robot at 1 Mbit/s changes its relay while its link is full.
- Such a robot returns with an empty disk, and a `normal` message waits behind the backlog.

`lossy-failover.yaml` misses P5 in 14 of 50 seeds at `c560e8b`, by up to 1.5 s. Of 30 of those seeds, 11 missed before these changes and 7 after them.
