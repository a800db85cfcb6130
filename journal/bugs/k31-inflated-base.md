# A returned robot starved behind links that had opened on a full radio

`TestFaultScenariosPass` found it: in `return-in-overload.yaml`, 4 of seeds 23 to 28 delayed a healthy robot, by up to 15.8 s.
It is one cause of K31 and K33.

## Cause

A link that opens during a patch takes the radio's queue for part of its base round trip, and so keeps a longer queue. The windows of
all links with a right base then fall to one datagram, those of backlogs too. In one trace the bases were 22 and 53 ms, and one gateway had 80% of the radio.
An inherited base lasted only 3 s, and a restarted gateway has none.

The slower first boot (`bug-operator-5-wiped-former-voters.md`) exposed it: every robot now tries its second relay at 5 s, and returns
over a new link 20 s later. A gateway that restarts during the patch has the same effect.

## Fix

- An inherited base lasts while patches fill the radio, but no longer than it would have on the earlier link.
- While a patch's base is unconfirmed and the radio is full, its relay limits all patches to one datagram in flight for about two round trips.
  That starts at a full second of the wall clock, so relays drain the radio together. It repeats until the base stops falling.

Longest healthy delay in ms, simulated. "Restart" also kills one gateway from 10 to 13 s.

| Variant | The scenario | Restart |
|---|---|---|
| None | 692 to 15,767 (6 seeds) | |
| A longer inheritance alone | 473 to 1,184 (8) | 1,170 to 19,420 (4) |
| Slowdowns alone, each relay by itself | 672 to 3,016 (8) | 1,051 to 3,951 (6) |
| Slowdowns alone, by the wall clock | 617 to 2,614 (10) | 1,128 to 3,117 (10) |
| **Both** | 472 to 1,117 (16) | 1,128 to 2,076 (10) |

The pause of [the patch budget](../decisions/patch-budget.md) has since replaced the slowdown.

## Cost

Patches on a full radio slow down for at most 250 ms per second while links are new.

## Tests

`TestLinksThatOpenOnAFullRadioFindTheirBase`, `TestNewLinkKeepsTheInheritedBaseOnAFullRadio`, `TestHeldBaseLastsAsLongAsOnOneLink`.

## The original triggers no longer break P5 in the simulator

| Bug | Scenario in `lab/sim/testdata` | Seeds with a violation | Longest healthy delay |
|---|---|---|---|
| K31 | `return-from-throttle.yaml`, the reproduction in [soak.md](../measurements/soak.md) | 0 of 12 | 1.75 s |
| K33 | `return-to-broadcasts.yaml`, with 20 robots | 0 of 24 | 1.97 s, of which the link forces at least 1.25 s |

`TestReturningRobotsAndTwoPausedGatewaysAddAtMostTwoSeconds` runs both. Neither the soak nor a full site at K33's rate was run again on real processes.

## No simulation shows them with spare CPU time

| Simulated at `6ac1ff5` | Runs with a violation | Longest healthy delay |
|---|---|---|
| `return-from-throttle.yaml`, seeds 101 to 112 | 0 of 12 | 1.63 s |
| `return-to-broadcasts.yaml`, seeds 101 to 124 | 0 of 24 | 1.91 s |
| One whole site of `kestrel-saturation.yaml`, 634 nodes, for 40 s with `--tick 1ms` | 0 of 1 | 1.75 s |

On real processes at `76a812e`, both small scenarios missed P5 in one run each, by 1.6 s and by at least 3.5 s. Other jobs had saturated the machine, and its host withheld 25 to 28% of the CPU time.
P5 does not hold there, so those runs neither show the bugs nor rule them out.

## They show while processors stall

Every node was paused for part of each 400 ms around the return, without the checker's knowledge. Longest healthy delay, two seeds each:

| Scenario | Stall in each 400 ms | The stalls alone | With the return |
|---|---|---|---|
| `return-to-broadcasts.yaml` (K33) | **Processors, 150 ms** | 1.10 and 1.38 s | 3.69 and 4.14 s |
| The same | All disks, 300 ms | 1.58 and 1.55 s | 1.75 and 1.77 s |
| `return-from-throttle.yaml` (K31) | Processors, 150 ms | 0.77 s (one seed) | 1.52 and 2.02 s |
| The same | **Processors, 220 ms** | 1.03 and 0.96 s | 2.80 and 2.91 s |

One stall of all disks for 1.2 s gave no violation in 12 runs with a return. Pauses that the scenario lists gave none either, because the checker excuses an outage of all gateways.

The bold rows are the expected failures `TestReturnFromAPauseWhileProcessorsStallAddsAtMostTwoSeconds` and `TestReturnFromAThrottleWhileProcessorsStallAddsAtMostTwoSeconds`.
Where the time goes in them was not traced.
