# Failover within 600 ms

## Problem

The loss or throttling of a gateway added 0.8 to 1.4 s to closures. A gateway that could send but not receive added 1.1 to 3.9 s.

The measurement is a simulated site of 3 gateways and 16 robots in 4 zones: 68 closures and 74 updates a second, a 2 MiB patch every 3.2 s, and one fault
from 4 to 7 s. "Added" is a run's longest closure less its median. I tuned on seeds 1 to 4, and judged on seeds from 101.

| Where the time went | Evidence |
|---|---|
| A robot polled after up to 580 ms, and then waited 300 ms | The election took only 340 ms |
| A link counted any packet as an answer | A leader that received nothing led for 1.1 s, and its probes held each robot's window for 3.4 s |
| A throttled leader resigned after 420 ms, and its streams ended after 750 ms | Its log |
| The client waits 500 ms for a request, and 750 ms for a stream | Acceptance after 505 ms |

## Choice

- **Alerts.** Gateways of one site ping each other every 100 ms. One that sees a late answer sends a bare PING to its leaves, and a leaf that gets it from its standby polls
  its primary. Released robots just acknowledge it. Faster polls were not built, because every robot would pay for them all the time.
- **One switch rule** (`uplink/choice.go`) on one measure, the larger of the round trip and the age of the unanswered poll. It replaces three rules.
- **Only a new acknowledgement is an answer.** A follower does not let the messages of an unresponsive leader postpone the election.
- **The handover's timeout starts at the revocation**, not at the last packet (`credit/handover.go`), and a leaf revokes as soon as it suspects its relay.
- **One lag score** (`health.LocalLag`) extends the timeouts of links, relay changes, elections, resignations and streams. With all gateways paused for random times of up to 400 ms,
  one of them logged 2 changes of the leader in 20 s before, and none after. One robot's changes of its relay hardly fell, from 6 to 5: it cannot see its gateways' lag.

## Results

| Added, ms: median and maximum | Before, 12 seeds | After, 50 seeds | Runs above 600 ms, after |
|---|---|---|---|
| Leader killed | 824, 886 | 440, 496 | 0 |
| Leader isolated | 814, 895 | 532, 586 | 0 |
| Leader at 1 Mbit/s | 752, 1,021 | 547, 934 | 2 |
| Leader at 5 Mbit/s | 836, 1,024 | 587, 692 | **17** |
| Leader paused | 846, 895 | 792, 878 | **45** |
| One of 8 gateways killed | | 398, 482 | 0 |
| One of 8 at 1 Mbit/s | | 460, 1,180 | 2 |

Later builds had single runs of 1,017 and 1,150 ms at 5 Mbit/s.

| A site's only gateway receives nothing (cumulative) | Added |
|---|---|
| Before | 3.9 s |
| The switch rule and the handover | 3.3 s |
| Only acknowledgements count | 1.8 to 2.1 s, 20 seeds |
| Revocation at suspicion | 1.7 to 1.9 s, 20 seeds |
| That gateway stops probing its leaves; **leaves with the former rules** | 1.6 to 1.8 s, 20 seeds |

Costs: `idle-patch.yaml` takes 4.25 to 4.28 s against 4.18 to 4.32 s (3 seeds). Wake-ups of all nodes rose by 1 to 6%. At 4% loss, 32 robots changed their relay
once in 35 s, against 3 times.

## What did not win

| Option | Result |
|---|---|
| A fixed standby reserve of one more share | Median 588 against 587 ms at 5 Mbit/s, 4 instead of 6 of 20 runs above 600 ms, and `idle-patch.yaml` 4.56 against 4.27 s. So the advance, the start phases and the dial exceptions stay. |
| The gateways' pings on a common 100 ms grid | 26.4 wake-ups per delivery against 25.9, and 25.3 without the pings |
| A client that repeats a request after 250 ms | Median 586 against 587 ms |
| Also a stream timeout of 500 ms | Paused leader: 494 ms. But the Go client's timeout closes a connection with all of its streams, and a gateway that is merely busy would then get all reconnections at once. A second stream beside the silent one would avoid that; it was not built. |
| Revocation after two probe timeouts, counted | No effect in 20 seeds. A deadline of the same length works. |
| For a transfer of leadership that took 0.8 s: older responses count, a higher term ends the lease, or no heartbeats after a resignation | Three wrong guesses: none changed the result. |

## What remains

- A paused gateway holds its clients' streams for 750 ms.
- A robot that receives a patch has 3.5 KiB for its new relay during the first second. That is the probable cause of most runs above 600 ms.
- With the former rules on the leaves, a throttled leader delayed a patch or a `normal` message by up to 3.3 s in 9 of 24 runs, as it did before. Their closures took at most 1.3 s longer.

`TestOnlyALeaderWithAStandingQueueOfItsOwnIsReplaced` failed on 9 of 20 seeds because it asked the throttled gateway who leads. In the run that I traced, the leader had been replaced after 0.42 s.
