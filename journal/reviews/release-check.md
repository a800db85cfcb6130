# Known weaknesses: which are faults

Each weakness that the docs or `review.md` admitted was judged by one question: can it give a wrong result or lose data under default settings?

## Ready during a feed reload: a fault

After another site's cold start, relays drop its feed and copy it again. With the WAN cut in the middle, a wiped robot was ready
after 360 ms without that site's retained closure.

| Option | Result |
|---|---|
| The relay reports stale until the feed is back | Not built: one remote site would stop every robot. |
| A device that attaches during the reload is not current, for at most 5 s | Built. A robot that had everything and attached again became stale, and after 5 s the wrong answer returned. |
| **The relay remembers the unloaded `safety` messages** | Chosen. Exactly the devices that lack one are not current, with no timeout. Such a device waits for the WAN, because the payloads were released. |

Relays keep feeds only in memory. After all of them restart without the WAN, a wiped device is still ready after 5 s without other sites' messages.

## One leaf and lost history: half a fault

A leaf's claim of an unknown message had two effects.

**It raised the epoch.** A claim just below `maxRaisedEpoch` moved the ledger above that bound. From there all evidence of a later
loss was ignored, and a test with such evidence answered `clear`. A raise now needs a relay or two devices, and goes only to the
lower of their two epochs. Evidence of any later epoch voids the inheritance. The price: if all voters are wiped, their clocks are
behind, every relay has restarted and only one device has the last epoch, that device stays `pending` until it is wiped.

**It voids inherited positions.** This stays, although a leaf should speak only for itself.

| Option | Why not |
|---|---|
| Require two devices | A true loss with one witness would clear zones on old positions. |
| Void only the witness's position | The same, once that position is sent again. |
| Verify the claim | Format v1 has no signature on a message, and a wiped ledger has nothing to compare with. |

It happens once for each cold start, only makes zones not clear, and the log now names the device.

## Classes that clearance ignores: a fault

With the default `robot_classes`, a zone with only robots of a class `agv` was clear at once. `init` printed a note, `enroll` nothing,
and `sites add` ignored the list in its file. Counting every new class as a robot would block the zones of running fleets after an
upgrade. So the three commands now refuse a new class until the operator has decided.

## The two exceptions to P3: kept

Neither changes a receipt or loses a message: a full socket drops datagrams, and they are sent again. Both depart from the letter of P3.

An overtaken packet is counted as lost. The exact rule keeps a lost packet's credit for the packet lifetime of 1 s. It was built and
measured with `go test -v ./internal/transport/link`, three seeds each:

| 4 MiB to | As released | Exact rule |
|---|---|---|
| A robot, 1% loss (limit 4 s) | 3.90, 3.85, 3.90 s | 4.63, 4.57, 4.90 s |
| A robot with high jitter | 4.74, 4.84, 4.83 s | 5.79, 5.69, 5.91 s |
| A slow robot, 5% loss | 38.5, 38.4, 38.4 s | 39.7, 39.9, 39.6 s |

The exact rule for a restart is never to use the spare shares at another time, or to grant nothing for 3 s. It was not built:
`hardening.md` shows that P5 fails without the advance from those shares.

## A ring of one-way links: kept

A route that is cut in one direction works through a third site. A ring has no hop that works in both directions, so no link can
start and no grant can return. It would need forwarding without links or credit. `TestRingOfOneWayLinksIsAPartition` shows that it
fails safe: local closures work, and other messages wait.

## The heap test under the race detector

The skip is right: that build disables the allocator's combining of objects below 16 bytes (`runtime/malloc.go`), so its heap is not
the product's. Its condition was wrong, since `-race` without `-short` still ran it. It now reads the build setting.

## Golden files

Single records were frozen, but not the ledger's log and snapshot, nor any whole directory. The archive holds the disks of 13 simulated
nodes after a power cut, with most ledger commands once in the snapshot and once in the log. It has no forced recovery and no lost history.

Of 8 planted format changes (CBOR keys, a snapshot field, file names), the first archive detected 7. A renamed snapshot file passed,
because the whole log was still on disk. With 800 filler messages a segment is deleted, and all 8 are detected.

## The second soak, and streams on a throttled gateway

At dc7f47a, with other jobs on the machine, the soak had no violation in 16.7 million deliveries. Memory and the gateways' disk were flat (factors of at most 1.05). It **failed** three limits:

| Limit | Result | Cause |
|---|---|---|
| Closure p99 grows by at most 1.2 | 278 to 416 ms; p50 62 to 59 ms | Not established. The p99 is set by the seconds of gateway faults, and simulations shared the second window. |
| A robot's largest disk use, likewise | 6.5 to 10.5 MB; mean 0.84 to 0.87 MB | The difference is one 4 MiB patch on one robot. Not examined further. |
| Longest healthy delay of 2.5 s | 3.27 s, in one of two seconds above the limit | Below. The other second is a wipe in the busiest zone ([catch-up.md](../decisions/catch-up.md)). |

The four slowest messages were published just before a gateway was throttled, and all ended at the same instant, so the late part was probably the client's event stream.
A gateway ended its streams when a ping to the leader was overdue, but sent no ping while it had no leader, and extended the timeout by a round-trip time that the throttle had
already inflated. Now the ping also waits for a leader, and only a leader in another site extends it, by at most 400 ms. In 64 simulations with six throttled
leaders each, runs with a delay above 2.5 s fell from 15 to 8, and above 3 s from 5 to 1; without a fault the delay is 0.4 s. So **a throttled leader can still add more than 2 s.**
The guess for the rest is the lab's client, which draws a random gateway for each new stream, also the throttled one. The change has no test of its own.

## Staleness after a relay's pause: a fault

One of 16 runs of the promise check had a device with a staleness of 137 ms that lacked another site's `safety` message, which its site had received 650 ms earlier.
Its gateway had been paused. It was current with the site's own ledger again at once, but still had to catch up on the other site's feed.

| Option | Result |
|---|---|
| Say that staleness covers only the site's own ledger | That is its definition, but `ready` has the same gap, and a long pause makes the missing message arbitrarily old. |
| A gateway is current only as of its last poll of every other gateway | Exact, but each failed gateway would add up to a second to every device's staleness. Not built. |
| **Send changed safety summaries before each status, and at once from the border** | Chosen. Only the devices that lack a message are affected, and gateways that subscribe to the feed get nothing more. |

The test reproduces the symptom in 2 of 84 phases without the change. A message that was known from a summary also counted as new when its record arrived; that is fixed too.
