# The 2 s of P5 as a checker rule

## Problem

Only a scenario's own `expect` judged delay, and random runs had no limit. One cut-off site stalled healthy robots for 11.7 s, and a
full radio starved returning ones for 27 s, both with zero violations.

## Options

| Limit | Verdict |
|---|---|
| A flat 2 s | Wrong: a closure behind a 4 MiB patch of its sender needs 42 s at 1 Mbit/s. |
| A flat 2 s, without bulk, blocked messages and returning devices | Exempts the starved robots. |
| The same run without faults, plus 2 s | Not built. It doubles each run, and excuses whatever is slow without a fault too. |
| The end of the link's busy period, plus 2 s | Not built. Under lasting load it excuses one sender that blocks another. |
| A reference schedule, plus 2 s | Chosen. The checker replays the plan, datagram by datagram, through the scenario's rates with instant failovers. |

The schedule runs only for sites that have a receipt later than 2 s. Its two constants were set before the first run and never changed.
Payload gets 80% of a rate: a leaf grants 7/8 of it, and headers take about 7%. The time of a `bulk` message counts twice, as it is paced to half.
The noise of random runs adds its mean reordering delay to each hop. Its bursts of loss add nothing.

## What it found

| Cause | Example | Outcome |
|---|---|---|
| A publish waits for a cut-off site | Most of the 32 failures in the first 2,000 random runs | Fixed: 4 failures in 1,000 |
| A returning robot's backlog joins the bulk class | 342 violations in `return-in-overload.yaml` | Fixed: none |
| The lab had one publish in flight per sender | 6,592 violations in `closure-burst.yaml`, closure p99 244 ms | Pipelined: none, and 77 ms |
| The successors of a rejected publish are held for 1 s | A closure was accepted after 3.3 s | The leader remembers rejected keys |
| Two gateways tunnel through each other after a burst of loss | 2.0 s without any fault of a gateway | A silent tunnelled link probes the direct path every 100 ms: 0.47 s |

The first guess for the last cause was a window full of lost packets. A packet trace showed under a quarter of the window in use.
The direct path was tried only on a probe timeout, which a link that sends a heartbeat every 100 ms never has.

The same runs found two causes of a false clear, which [duplicate identities](duplicate-identities.md) describes.

## The first random runs

Of the 2,000 random runs from seed 4000 on, 10 still broke the rule. [The causes of late deliveries](outages.md) has what was found in them and in later runs.

Two of those runs broke other rules:

- `zone missing_closure`: the leader was isolated just after it removed a robot. A scanner relay still accepted that robot, which stayed fresh for
  1.4 s and got no zone state. A removed robot blocks its zones, so no answer was falsely clear.
- `zone never_clear`: a cold start and then a change of leader, which starts the wait for duplicates again, kept a zone blocked for over 5 s.

## 40,000 runs

| Commit | Seeds | Runs that miss P5 | Zone never clear | False clear |
|---|---|---|---|---|
| `dd033df` | 201000 to 210999 | 93 | 11, of which 10 were faults of the lab's door | 1 (`zones.md`) |
| `e0df979` | 201000 to 220999 | 121 | 10 | 0 |
| `1458918` | 300000 to 309999 | 56 | 1 | 0 |

The first two rows count each run by its first violation. The last lists every rule that any run broke. Its zone (seed 309864) has a quick
restart of a robot and then a change of leader, whose two waits for a clone add up to more than the checker's 5 s.
