# The sum of six changes to the closure's path

`5c4932f8` had a [higher clearance p99](../decisions/door-latency.md#real-processes) than `505b35e0` in six pairs of 10 s. All timings here are from a machine of 32 cores that ran nothing else, but whose host often withheld the processors.

## Against `505b35e0`

`6fd82e2b` alternated with it, for 10 s of load and the seeds 9311 to 9313. Cells have p50 / p99 in ms, and the steal in percent.

| | `505b35e0` | `6fd82e2b` |
|---|---|---|
| `zones-lookahead.yaml` | 94 / 173 (17), 84 / 204 (12), 76 / 152 (3) | 69 / 133 (3), 75 / 135 (6), 140 / 438 (33) |
| Its gateways' CPU, s | 49, 45, 48 | 53, 54, 46 |
| `zones-no-faults.yaml` | 107 / 250 (10), 95 / 225 (2), 238 / 700 (36) | 90 / 262 (5), 109 / 273 (12), 171 / 358 (27) |
| Its devices' CPU, s | 70, 67, 72 | 70, 75, 76 |
| `site.yaml` | 55 / 79 (0), 55 / 77 (1), 59 / 97 (6) | 55 / 90 (0), 54 / 74 (0), 53 / 131 (0) |
| Its longest closure in the first second | 88, 82, 92 | **158, 119, 148** |

The clearance follows the steal, so these runs neither show nor exclude a regression. The simulator shows none: with the seeds 5501 to 5503, p99 went from 95, 96 and 129 ms to 93, 96 and 114 with lookahead,
and from 118, 133 and 132 to 108, 134 and 124 without. It counts 11 to 16% more datagrams and 5 to 12% more wake-ups for each delivery. Parity and the third copy of small data are the probable cause of that, and of the CPU time.

With a drain of 1 s, the checker reported the patches in progress as `never_confirmed`, and with lookahead also as `lost_payload`, on both sides. Three runs with lookahead and a drain of 12 s had no violation.

## The stall at 5 s

A relay announces its first list 5 s after its start, and every device stores it. In one run, 625 devices created that file within 200 ms. The lab started its load at readiness, about 5.2 s after the start.
So a race decided whether the first closures met those syncs on the shared disk, and a run of 10 s has only seven samples above its p99. That may explain the six pairs; no commit was bisected.

The lab now waits 2.5 s longer for a fleet of 100 nodes or more. **That corrects the measurement, and makes the product no faster.** In two runs of 42 s of `site.yaml` without steal, the longest sync was 10 and 7 ms, where it had been 15 to 50.
Their closure p50 / p99 was 56 / 84 and 55 / 69 ms. The first second still had a closure of 114 ms in one of them, which is not traced. No stall of the disk recurred at 38 s, and the slowest closures did not coincide with a new Raft segment.

| Not kept | Reason |
|---|---|
| A device stores a list only if its relays differ. Built: no device then created the file. | After a restart it would accept an older list, and could lose the fallback by which it witnesses an added site |
| Devices store it after a random delay. Not built. | Each sync would delay other closures, where simultaneous ones delay the same few |
| A faster decoder of zone states. Not built. | All JSON decoding is 3% of a profile of `zones-no-faults.yaml` on a shared machine |

## Against `a102d81a`

These runs are of `5043e118`, with the seeds 9341 to 9343. [The release's timings](release-0.4.0.md#figures-that-these-runs-replaced) have those of `zones-no-faults.yaml`. In `site.yaml`, closure p50 / p99 (steal) was 68 / 1,387 (19), 57 / 100 (0) and 58 / 140 (5) for `a102d81a`,
and 62 / 152 (13), 56 / 100 (3) and 59 / 414 (13) for `5043e118`. The older lab got the same wait. `site.yaml` had a drain of 2 s, and `zones-no-faults.yaml` of 1 s, which left one patch unconfirmed in all six runs.
`a102d81a` also broke the healthy delay of P5 in its runs with 19 and 10% steal. `5043e118` had no other violation. All three of its runs of `site.yaml` had steal, so they do not show the closure p99 of a quiet machine.

The return to the preferred relay is unchanged.

## On a quiet host

`36994cdf` then alternated with `a102d81a`, whose lab got the same wait, on the unchanged `site.yaml` with the seeds 9441 to 9443. Steal was at most 0.4%, and no run had a violation.
[Closure p99](release-0.4.0.md#figures-that-these-runs-replaced) fell by 23%, and the ranges do not overlap. The gateways' CPU time fell by 1 to 10%, and the devices' rose by 2 to 16%.
The longest closure was 143, 125 and 153 ms before, and 101, **304** and 133 ms after. The 304 ms are not traced.

## Changed checks

A real-process run of 100 nodes or more on one machine starts its load 2.5 s later, and so no longer covers the first relay list under load.
