# Shared wake-ups: longer bursts and fewer rounds

## Problem

The targets were 35,000 deliveries per CPU-second on `peer-saturation.yaml`, half the gateway CPU time of `a102d81a` on `site.yaml`, and 5,000 devices on three 2-core gateways at a closure p99 of 150 ms.
**All three are missed.** Saturation gained 38%, the site 6%, and 5,000 devices no longer collapse.

## Result

An idle 32-core machine, three seeds, alternately. "After" is `505b35e0` with only this entry's commits: `4784b62a`, `c5dc0aad`, `1adea5c8`, `e7a3f682`, `008fc92b`, `b9048f7b` and `3ab961e1`. No run in this table had a violation.

| | `a102d81a` | `505b35e0` | After |
|---|---|---|---|
| `peer-saturation.yaml`, deliveries per CPU-second | 14,314; 16,668; 17,389 | 17,449; 16,990; 19,145 | **24,901; 24,066; 22,805** |
| Gateways, CPU s | 35.5, 36.1, 34.8 | 37.3, 38.1, 33.5 | 24.6, 25.5, 26.4 |
| Devices | 62.8, 48.3, 46.1 | 43.3, 44.6, 39.9 | 31.8, 32.9, 35.3 |
| The emulator's own code, in both | 4.0, 4.2, 4.1 | 4.2, 4.3, 3.7 | 3.1, 3.3, 3.6 |
| Broadcast p50, ms | 154, 160, 164 | 458, 310, 233 | 340, 340, 340 |
| Acceptance p50, ms | 5.1, 5.2, 5.0 | 4.1, 4.4, 4.6 | 17.7, 17.7, 18.1 |
| 14 s of `site.yaml`, gateways, CPU s | 39.9, 40.1, 37.7 | 38.1, 35.5, 34.4 | **36.9, 33.3, 33.5** |
| The emulator's own code, with the devices' | 3.3, 3.4, 3.3 | 3.6, 3.3, 3.2 | 3.4, 3.1, 3.2 |
| Closure p50, ms | 54.9, 54.9, 55.1 | 55.3, 54.7, 54.6 | 55.7, 54.5, 55.2 |
| Closure p99, ms | 82, 74, 74 | 86, 70, 83 | 84, 75, 107 |

The site's gain is 3 to 6% in each pair, and its range overlaps that of `505b35e0`. The lab's code is unchanged, except that simulated publishers now send an ID as the Go client does.

The p99 of 107 ms is not traced; one percent of such a run is ten closures. In 19 simulated seeds of 15 s, the mean p99 was 70 ms before and 70 after, and the mean p50 48.2 ms in both.
The longest closure was 217 ms before. Afterwards it was 388 ms in one seed, which is not traced either, and at most 160 in the others.

`sizing-5000.yaml` ran once for 12 s on that machine, with each gateway confined to 2 cores, 4 devices in each process and the data on tmpfs. Closure p50 / p99 was **102 / 293 ms**, with 5 violations whose kind was not recorded.
Broadcast p99 was 1.8 s. The devices took 222 CPU-seconds on the other 26 cores. Earlier builds were not run that way, and [the published row](../../docs/reference/sizing.md) is from several machines.

## Where the time went

Profiles and counts of `505b35e0` on a shared machine, in CPU ms a second for all 8 gateways. The first three rows are estimates from an idle site, and from the gateways with and without devices.

| | Saturation | Site |
|---|---|---|
| Fixed: polls, keepalives, heartbeats, ages | 600 | 600 |
| For each message | 700, or 4.6 ms each | |
| For each delivery | 1,280, or 14 us each | |
| Sending, with the receiver's stack and wake-up on loopback | 421 | 307 |
| Go's scheduler and monitor, and reading the socket | 275 | 412 |
| Link: packets, encryption, timers | 450 | 300 |
| Ledger, with calls and the disk | 380 | 490 |
| HTTP | 300 | 265 |
| The emulator's own code | 240 | 130 |
| **Total, with the rest** | **2,580** | **2,330** |

The gateways compute all of that time, and wait for nothing else. These counts are per second and gateway. The loaded ones are from a run that was short of CPU time, which merges events.

| Turns of the engine, by first cause | Idle, serving | Site, serving | Site, leader |
|---|---|---|---|
| A device's acknowledgement | 45 | 410 | |
| A device's poll or receipt | 230 | 320 | |
| A message of another gateway | 20 to 70 | 80 to 360 | 860 |
| A gateway's ping or acknowledgement | 35 | 30 | 30 |
| A timer | 45 | 210 | 155 |
| An HTTP request or a finished job | 4 to 16 | 85 to 130 | 95 |
| All turns / context switches | 410 / 720 | 1,260 / 1,790 | 1,140 / 2,110 |

A device's datagram wakes a gateway in the lab twice, at its arrival and when its emulated delay ends, and each held datagram to a device needs a timer. `emulator_cpu_s` omits those wake-ups.

## Design 1: fewer bursts and rounds under load

Only the sum was timed on the idle machine. The last column is from the shared one, and compares profiles at saturation unless it says otherwise. All parts ran together there too.

| Change | Reason | Its part |
|---|---|---|
| A `normal` message's hold grows from 60 to 180 ms between 3,000 and 9,000 offers a second on its relay | A burst costs a device and its gateway about as much as 15 messages | With the next row: devices -10% and -8% in two simultaneous pairs, gateways no gain |
| The first 48 KiB of a burst fill each window before the device wakes. Only the packet that fills it has a PING. | A robot's steady window has 15 messages, because the other half of its buffer is kept for a successor. Earlier PINGs reached a sleeping device, and split the GSO message. | 50 bursts of 28 messages wake a robot 130 times instead of 165, and of 40 messages 213 instead of 284 (counted). Sending 421 to 296 ms/s. |
| No read delay after a wake-up that found 8 large datagrams. A device reads up to 64 quiet ones at once. | The delay's timer woke it for nothing, and a longer burst was read out of order | Not isolated |
| The `normal` and `bulk` publishes of an ordered run wait up to 25 ms after the last round | Their feed records, answers and watches then share wake-ups on every gateway | Advancing the ledger 241 to 133 ms/s, jobs 48 to 18, HTTP 282 to 201 |
| Streams take their send buffers from shared pools | A buffer above 32 KiB was allocated again for each burst, and smaller ones were cold | 57 to 21 ms/s |
| Timer deadlines are in their heap, and the scheduler sorts only after a change | Each comparison loaded two links or sessions | Sorting at 5,000 devices 230 to 23 ms/s (simulator) |
| The periodic replay visits 128 sessions a tick | With 1,700 sessions it stopped a gateway for an estimated 35 ms every 2 s | Not isolated. The leader gets more and smaller facts. |
| A fact skips the closures that it cannot confirm, without an allocation | At 5,000 devices this search took about 65 ms/s of the leader | Not isolated |

**Only a publish with a `Kernwick-Publisher-Id` waits.** A client that needs each answer before its next publish would fall from about 300 to 40 a second. An ordered publisher can be used that way too,
so four rounds in a row that wait 12.5 ms in vain suspend the rule for 1.5 s. [The first rule](../reviews/retention-and-parity.md#what-failed) helped only a single publisher. Any other proposal starts the round at once, with at most 32 KiB in front of it.

The price is the latency of `normal` messages on a busy site, and 13 ms for their acceptance at saturation.

## Design 2: fewer wake-ups on the same load

Neither is kept. Each is a change of constants on top of design 1.

| Attempt | Result |
|---|---|
| Three gateways serve the devices (`minServingGatewayCount` 3, and voters may have two thirds of the rate). This bounds what a count that follows the load could save. | 34.5 s against 36.9 on the idle machine, and 31.9 against 32.5 on a saturated one, one pair each. It [slows closures beside a patch](closure-stages.md#tried-and-not-kept), and a count that follows the load would rise too late for one. |
| A relay leaves quiet datagrams for 14 ms instead of 4 (`MaxRelayReadDelay`) | 34.7 s against 35.5 in one simultaneous pair on a saturated machine, which is noise. Two such delays in a round trip exceed `MinQueueingDelay`, so a gateway could take them for congestion. |

## Not built

| Design | Why not |
|---|---|
| One gateway serves a whole zone, so that a closure wakes one relay instead of five | The lab's robots never move. Real ones would change their relay with each zone, and each change delays the closures in flight. |
| Standby polls half as often | A lease of 2 s, with its margin of 750 ms, needs an exchange every 600 ms: the next poll is what acknowledges the last answer. |
| Records in batches to gateways without devices | An estimated 1.6% of the site, for a new field and a delay after a failover to such a gateway |
| No `Advance` of the relay after a device's poll or acknowledgement | An estimated 1.2% |
| Fewer progress events of `normal` messages | An estimated 1.6%, and callers would learn of receipts later |
| One encoded frame for all devices | Each link has its own key, and encoding an offer is under 2% at saturation. One `sendmmsg` already carries the datagrams of many devices. |

## What stands in the way

- **Saturation** needs 28.6 us for a delivery, and takes 41.5: 18.1 in gateways and 23.4 in devices, whose floor is [13](event-cost.md#the-limit). The lab's share is 2.3 us in the emulator and about 4 in its application.
  Without those, the figure is about 28,000. About half of a device's time is still for each wake-up and sync, and a robot's window ends a wake-up's work at 15 messages.
- **The site's** 70 closures a second each need two rounds, five relays and 25 robots, and none of that may wait for a tick. The other traffic already shared most of those wake-ups, so batching it gained little.
  Of the estimates above, the remaining ones add up to under 5%, and three serving gateways to 7 to 12%.
- **At 5,000 devices** the leader's engine, which runs under one lock, was busy about 0.8 of the time on the shared machine, against 0.55 on the others: it also serves a third of the devices.
  On the idle machine an acceptance took 22 ms instead of 8, presumably because each hop of a commit waits behind turns of hundreds of datagrams. The ledger would need a thread of its own, or the leader fewer devices.

## Wrong guesses

- That a longer hold alone helps robots. Their window cuts each burst, and the earlier rule woke them at each half of it.
- That shared rounds would help the site as they help saturation. Closures start a round every 7 ms anyway.

## Changed checks

| Check | Change |
|---|---|
| `TestDeferAckPostponesOnlyAWindowRequestWithoutALoss` | It sends 20 messages instead of 13, since only a full window now has a request. Its assertions are the same. |
| `TestSuccessorGetsTheWindowOfASilentBusyPrimaryBeforeItsLeaseLapses` | Its lower bound counts from the former primary's last packet, as the rule does, and not from the pause. The new timing put that packet 5 ms earlier. |
| `TestBurstWithinTheWindowWakesARobotOnce` | It is now a case of `TestBurstWakesARobotOnceForEachWindow`, with the same limit. |
