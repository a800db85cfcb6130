# Catching up after an absence

## Problem

The soak's longest healthy delay was 5.4 s against a limit of 2.5 s. A robot counts as healthy 2 s after a fault, and a live message
waits for its sender's backlog. So the whole backlog must arrive within 4.5 s of the return. In the busiest zone that is 3.2 MB of
payload and about 3.8 MB on the link: 3.1 s at the granted rate, which leaves 1.4 s for everything else.

Every second of the soak above 2.5 s followed an isolation (3.1 to 4.5 s), a wipe (2.7 to 5.4 s) or, once, the end of a throttle or
pause (3.2 s). `scenarios/targets/catch-up.yaml` is that zone alone, and simulates in 25 s. A trace of the relay's link showed three causes.

1. **Stream data ran at 70% of the rate.** After each loss, the bytes behind the hole occupy the robot's window until the repair
   arrives. The window holds 35 ms, so 1% loss stalls the link for about 30 of every 100 ms. Chunks go to the disk at once and stall nothing.
2. **A restarted robot granted 7 KB for 3 s**, or 0.18 MB/s, because its previous run's grants might still be in use.
3. **An isolated robot asked for a link every 600 ms.**

## One robot

Longest healthy delay in ms, over 4 or 5 seeds of `kernwick lab sim scenarios/targets/catch-up.yaml --seed N`. Each row includes the earlier ones.

| Change | After isolation | After a wipe |
|---|---|---|
| None | 2,829 to 3,748 | 4,797 to 5,181 |
| Offers of a backlog omit their payloads. The robot fetches 32 per sender at once, ahead of patches and exempt from their pacing. | 1,789 to 2,475 | 4,012 to 4,494 |
| An expiry withdraws one offer; a request every 350 ms; the full window after 1.4 s (measured together) | 1,684 to 2,123 | 2,526 to 2,763 |
| Denser acknowledgements; a third share for a busy primary in the first 1.4 s | 1,459 to 2,001 | 2,378 to 2,629 |
| Overtaken packets hold credit ([credit](credit.md)), and the changes for many robots below | 1,550 to 2,226 | 2,372 to 2,673 |

With every change, four seeds give 1,492 to 1,809 and 2,374 to 2,751. Two runs on real processes gave 1,664 to 2,062 and 2,539 to 2,588.
The first 388 s of `soak.yaml` at full size, simulated with `--tick 1ms`, have the wipe that took 5,444 ms on real processes. It now takes 2,434 ms.

- **Failed at first:** the oldest messages of a backlog expire while they are fetched. Each expiry repeated all of its sender's
  offers and transfers, and reset their class. A deferred offer now keeps its predecessor, so one gap can replace it.
- **The full window after 1.4 s.** A sender may fill a leaf's window only within 400 ms of sending an acknowledged packet, and
  7 KB of it afterwards. One packet lifetime later, the previous run's large windows are gone. The cost falls on round trips
  above 400 ms, where a relay is almost never fresh anyway. Each 100 ms less would gain about 75 ms, and slow down more such links.
- A primary of third rank used to keep two standbys, whose share took 8% of its window. It now keeps one.

### A wipe in the busiest zone, fetched in order

The link is full from 1.4 s after the start until the last message. Before that it carries 0.4 MB. That puts the mean at about
2.5 s, and the size of the backlog varies by 0.1 s. More than half of such wipes missed the limit, by up to 0.25 s.

| Option | Why not |
|---|---|
| Skip what the application's cursor covers | It would remove the backlog. But a cursor does not say whether a message was delivered or refused, so no true receipt follows from it, and every start must refetch. |
| Deliver what follows the cursor first, and refetch the rest behind it | The right fix if this case matters. Built later: see the next section. |
| Fetch the oldest message of any sender first | About 0.1 s, but one sender's long backlog would block the others. |
| Record the time of the previous run's end outside the data directory | A stale record would break the buffer limit. |

### Committed messages go last

The link was already full, so only fewer bytes ahead of a live message could help. The application has handled most of the backlog
(2.3 of 3.2 MB are not closures), and the node deletes those messages as soon as they arrive. They matter only for their receipts.

A message whose payload is missing, and that a durable commit covers, is now resolved with a stored gap and claimed as skipped, which
relays do not forward. A relay already served a `Want` for any retained message, so format v1 is unchanged and the relay needs no second
cursor. The device fetches the payload afterwards, checks, decodes and syncs it, and replaces the skipped run with the true outcome.

| Longest healthy delay after a wipe, ms | Before | After |
|---|---|---|
| `lab sim catch-up.yaml`, seeds 1 to 4, the wipes with a backlog | 2,428 to 2,697 | 581 to 802 |
| Real processes, that zone with 17 wipes; the application commits after 1 s, as in the soak | | 590 to 784 |
| The same; it commits after 3 to 6 s, as in scenarios without a power loss | | 1,532 to 2,863 |
| `lab run catch-up.yaml`, seeds 1 and 2, which also commits that late | | 2,695 (**a miss**) and 1,634 |

The lab's application was left as it is. `kernwick receive` commits at start.

| Option | Why not |
|---|---|
| Skip up to the cursor of `Subscribe`, without a commit | It would cover the last two rows. But the application may return with an older cursor, and could then not read a later message that is already `delivered`: against P1. |
| Skip `safety` messages too | A relay takes a resolved one as held, so the robot would be ready without it. They are promoted, and done after 2 s. |
| Fetch the newest first, and let the oldest expire | By estimate 0.35 s, and the receipts of the oldest are lost. |

- **Failed at first:** the list of skipped messages was only in memory, and was given up after four Attaches. I took that for a lost
  receipt at worst. The review showed that a restart during the refetch left a zone with a `normal` closure blocked, since each start must
  confirm again. Each skipped offer is now stored until a checkpoint has its outcome, and its `Want` repeats until it is answered.
- The simulator's application always commits after 1 s, so only the real processes showed the dependence on that delay.

A return from isolation has no such shortcut, and is now the slowest case: 1.4 to 2.0 s simulated, and 1.7 to 2.2 s on real processes. A trace
shows 0.1 to 0.5 s until there is a link, and then 1.05 MB/s of payload on a link of 1.25 MB/s.

## Many robots

In `mass-return.yaml` the radio is full for 2.8 s, and an equal share is 140 KB/s. The robots of the busiest zone need 1.6 MB.
One simulated run each; the rows after the second were cut to 30 s.

| Change | Longest healthy delay | Longest closure | From a return until its closures are confirmed |
|---|---|---|---|
| None | 2,731 | 1,189 | 3,206 |
| The changes above | 2,233 | 1,310 | 3,325 |
| A new link inherits the base round trip of the previous one for 3 s | 2,120 | 1,107 | 3,066 |
| Payloads are omitted only while the delay window exceeds half of the grant | 2,167 | 1,116 | 3,122 |
| Promoted data tolerates 4 ms more queue | 1,731 | 434 | 2,422 |
| **8 ms more** | 1,551 | 141 | 1,952 |

The whole file then passes with 1,774 ms, a longest closure of 123 ms, and 2,101 ms from a return.

- Wrong guess: the handshake limit. Most robots had a link after 40 ms, and the few that took 1.1 s finished first. They had
  measured their base on a full radio (36 ms against 21), and starved the early ones, as latecomers do in LEDBAT.
- On a full radio, requests for payloads only cost airtime. Omitting fewer payloads did not change the delay, but it cut the receipt frames at one gateway from 14,300 to 7,600 per second.
- In the second of the return, the closure p50 and p99 of the other robots were 76 and 140 ms before, and 77 and 141 ms after.
  A promoted patch can now keep 8 ms more queue on a radio that it fills. That case is not measured.

## When a message stops being live

The promise check saw a `normal` message reach a healthy robot after 5.6 s, against a median of 0.5 s, when the leader was killed during two patches. A message
became catch-up traffic at an age of 2 s, which a failover plus a burst interval can reach, and then waited in the bulk class. The age is now 5 s.
Longest healthy delay in the simulator, in ms:

| Case | 2 s | 5 s |
|---|---|---|
| Two of five gateways pause during a patch, seeds 1 to 4 | 2,191; 2,049; 2,791; 3,194 | 2,191; 2,049; 2,381; 2,558 |
| The promise check's site (5 Mbit/s, 3% loss), small messages, seeds 1 and 2; 1,407 and 1,322 without faults | 2,284; 3,002 | 2,252; 2,427 |
| The same site, bursts of 47 messages; 1,723 and 1,917 without faults | 3,634; 3,713 | 3,604; 3,902 |
| `faults.yaml`, seeds 1 to 3 | 1,799; 1,861; 1,919 | 1,852; 1,863; 1,891 |
| `catch-up.yaml`, seeds 1 to 4 | 2,692; 2,484; 2,538; 2,568 | 2,697; 2,428; 2,601; 2,578 |

That did not end the misses. Their main cause was [the failed relay's window](credit.md#the-window-of-a-failed-primary).

`mass-return.yaml` still passes, with 1,956 instead of 1,731 ms.
