# Redundancy only for what a door waits for

## Problem

Since parity, patches in `zones-lookahead-faults.yaml` were [late or expired](../reviews/retention-and-parity.md#late-patches) far more often. That radio has no spare capacity, and every zone state went to every robot three times.

## Decision

An offer is redundant only if a message requires the device. Closures had that rule, and zone states were exempt, because "a clearance waits for every robot". With a lookahead it does not,
and the ledger already marks the robots that can block a new closure as required. So **the exemption is deleted**. Any other robot gets a state once, and again in front of the next one that requires it.
The rule needs no estimate of the radio's load, and no closure of `site.yaml` is affected.

## Options

Each figure is one whole simulated run of `zones-lookahead-faults.yaml`. The variants were chosen on seeds 1 to 3; seeds 4 and 5 are new. The first three rows of seeds 1 to 3 are from the earlier review.

| Variant | Violations, seeds 1 / 2 / 3 | Seeds 4 / 5 | Clearance p50, ms, seeds 1 / 3 |
|---|---|---|---|
| Before | 35 / 1 / 7 | 5 / 10 | 73 / 67 |
| No third copy while the radio is full | 5 / 0 / 2 | | 71 / 65 |
| No redundancy while the radio is full | 1 / 0 / 0 | | 98 / 88 |
| **Redundancy only for required robots** | 3 / 2 / 4 | 0 / 1 | 72 / 66 |
| That, and no third copy while the radio is full | 4 / - / 1 | | 75 / 67 |
| That, and an offer flag with which other robots send their receipt once | 4 / 0 / 5 | | 71 / 67 |
| That flag, and no third copy while the radio is full | 4 / - / - | | 72 / - |
| Required robots only, and the slow path's limit exempts bulk data | 6 / - / 4 | | 84 / 72 |
| Required robots only, and that limit ignores up to 25 ms of the patches' queue | 6 / - / 3 | | 82 / 68 |
| Required robots only, and a late patch ranks with backlogs | 10 / - / 1 | | 73 / 66 |
| The same, but only from a request that is 5 s late until no patch is in progress | 10 / 0 / 2 | 0 / 1 | 73 / 66 |

No addition was clearly better than the rule alone. The flag saves 2 to 4% of the datagrams, which does not justify a new bit in the wire format.
The last variant shortens the longest patch by 2 to 8 s with four of the five seeds, but with seed 1 it also makes six updates miss P5's 2 s. Without any redundancy, clearance is 14 to 26 ms slower, and a closure of `site.yaml` would lose its parity during every patch.

## Real processes

`971aa655` alternated with itself plus this change, on a machine of 32 cores that ran nothing else. Each cell has three new seeds. Steal was at most 0.5%, except where marked † (1 to 3%).

| | Before | After |
|---|---|---|
| `zones-lookahead-faults.yaml`, seeds 12101 to 12103: violations | 19, 2 †, 6 | 6, 2, 3 |
| Clearance p50, ms | 91, 123 †, 92 | 91, 91, 90 |
| Robots' amplification | 1.057 to 1.058 | 1.043 to 1.047 |
| 20 s of `zones-lookahead.yaml`, seeds 12201 to 12203: clearance p50 / p99, ms | 74 / 124 †, 71 / 122, 69 / 136 | 69 / 110, 68 / 126, 67 / 132 |
| Violations; longest patch, s | 1 †, 0, 0; 20, 23, 22 | 0, 0, 0; 19, 22, 22 |
| CPU time of gateways; of devices, s | 116 to 119; 144 to 155 | 111 to 112; 133 to 136 |
| 20 s of `zones-no-faults.yaml`, the same seeds: clearance p50 / p99, ms | 86 / 200, 79 / 173, 74 / 209 | 85 / 197, 74 / 181, 69 / 172 |

The runs of 20 s also had a first version of the offer flag, which was set only for states of 256 bytes or more. The states of these scenarios are smaller: two simulations of the scenario with faults were identical with and without it.
No p99 shows a change. Without a lookahead almost every state requires every robot, so `zones-no-faults.yaml` should not change.

### `site.yaml`

These runs are whole, and both sides have the rule. Cells have closure p50 / p99 in ms, and the steal in percent. Neither variant was kept, so **the target of 47 / 65 ms is still missed**.

| Variant | Without | With |
|---|---|---|
| The offer flag for every `safety` message that does not require the device, seeds 12301 to 12303 | 55.5 / 72.1 (0.1), 54.5 / 69.4 (0), 55.8 / 72.9 (0.4) | 54.8 / 70.1 (0.1), 54.6 / 72.1 (0.1), 55.1 / 70.9 (0.1) |
| The last variant of the options, seeds 12401 to 12403 | 55.4 / 72.8 (0.1), 72 / 620 (**26**), 55.6 / 76.2 (0.7) | 298 / 891 (**59**), 56.6 / 77.8 (3), 56.3 / 76.6 (2) |

The two runs with heavy steal had 2 and 36 violations, and the others none. In the first row, both sides also had the flag for zone states.

## What remains

**The scenario still fails with most seeds.** A trace of seed 3 shows three robots whose patch expired. After their throttle, each catches up on `normal` messages at 400 to 600 KB/s, and then gets 100 to 250 KB/s for its patches.
The slow path's limit is mostly off by then: the delay window, at 4 to 15 KB, holds them back, because the radio's queue is above its target. Patches arrive faster than that radio carries them, and a robot with
two or three patches to fetch has the same delay target as one with a single patch. A remedy would have to serve the oldest patch first across all relays. Two ranks of links did not achieve that.

Without any fault, the whole `zones-lookahead.yaml` (simulated with `--tick 1ms`) has three late patches both before and after. The longest takes 28.5 and 27.3 s, and clearance is 58 / 102 and 59 / 105 ms.

## Wrong guesses

- That the three copies of each receipt cost as much airtime as those of the states.
- That the slow path's limit keeps a robot slow after its throttle has ended.
