# The promise check of the release

A model that wrote none of the product listed the promises of the brief and the manual, and checked them with [fault-check](../../tools/fault-check/README.md) on real processes.
It took what is right from the documents alone. **It found no loss and no wrong answer within the failure model.**

## Commands

As root. Each exits with 0 if no rule is violated and each has a case. On a loaded machine, add `-busy-machine`, which prints the time limits without asserting them.

```sh
tools/fault-check/run -profile load          # 4 min
tools/fault-check/run -profile probe         # 4 min
tools/fault-check/run -profile site          # 15 min
tools/fault-check/run -profile operations    # 15 min
```

The four can run at once. For under 3 minutes each, use the `fault-check` lines of `.ci/run`.

## Runs

All ran on 4 cores of a shared machine, two or three at a time, at load averages of 40 to 440.

| Profile | Commit | Faults | Accepted messages | Result |
|---|---|---|---|---|
| `site` | `72af9b29` | 230 | 5,730 | Passed, with the time limits |
| `load`, `-busy-machine` | `79942a05` | 84 | 52,469 | Passed. No time limit was exceeded either. |
| `probe`, `-busy-machine` | `79942a05` | 64 | 7,360 | The same |
| `operations`, `-busy-machine` | `79942a05` | 269 | 6,646 | The observation below. The record passes the corrected rule, also with the time limits. |
| `operations`, shorter runs with some of the faults | While the rules were written | | | The [errors of the check](#errors-of-the-check). Once, at a load average above 200, a zone was clear 4.1 s after a clone had connected; its original was parked. |

## Results

The cases are those of the whole run of `operations`, unless another profile is named. Each promise held.

| Promise | Rules | Cases |
|---|---|---|
| P1: a receipt is true | `receipt_readable`; `receipt_on_disk` in `load` | 102,960; 731 |
| P2: three states, and a true completion | `final_states`; `outcome` | 282,102; 20,874 |
| P3: limits | Only `socket_queue`, in `load` and `probe` | |
| P4: once and in order | `once_in_order`; `no_omission` | 64,698; 51,480 |
| P5: at most 2 s | `isolation` in `load`. The longest healthy delay was 1.36 s. | 10,407 |
| P6: accepted means saved | `accepted_saved` | 112,999 |
| Cursors: `applied` is stated | `applied_stated` | 272,654 |
| A clear zone has no moving robot, and none enters | `clear_confirmed`; `no_motion`; `no_entry` | 79,115; 10,536; 43,111 |
| Leases, suspensions and the stop guarantee | `zone_state`; `stop_guarantee` | 210,483; 30,324 |
| `lookahead` excuses only what it covers | `lookahead`: clear answers before a permit without the closure | 42 |
| Positions, of which two robots report their own | `latest_position`; `positions_lapse` | 18,355; 11,586 |
| Tickets and repeated calls | `stale_ticket`; `one_result` | 133; 2,347 |
| Parking, across restarts, power cuts and recoveries | `parked_no_lease`; `parked_listed` | 11,002; 37,470 |
| A key is a lock | `one_machine`; `clone_blocks` | 182; 13,268 |
| Histories: a hold grants nothing | `hold_grants_nothing`; `loss_grants_nothing` | 6 holds; 5 losses |
| A restored backup has everything from before it | All rules of messages, closures and parkings, across `restore_backup` | 1 restore, and more in shorter runs |
| Joins: no lease without approval and position, and no further use of a token | `joined_no_lease`; `join_refused` | 14,925; 199 |
| Artifacts: `current` is true, and every robot becomes current | `artifact_current`; `artifact_intact` | 23,216; 617 |
| Rollouts: no wave follows a failure or precedes a soak | `rollout_waves` | 111 |
| Events: one order, each once, none missing without a gap | `event_order`; `event_complete`; `event_outcome` | 222,802; 7,776; 19,602 |

**Outside the failure model.** After all voters had started from volume snapshots (K6), the robots halted the site at once, and no zone was clear.
For the 9 s until the recovery, it still answered the status of an artifact from its earlier state: `complete`, although each robot had a later version. No code was changed for this.

**Not checked:** the rates of P3; power losses that drop unsynced writes; artifacts across sites, windows, `pause`, `retry` and `cancel`; a join or a first registration that a recovery loses; bound keys; the renewal of certificates;
`zones_only`; filters and scoped tokens of the event stream; `sites upgrade`; released robots, MQTT and the C leaf.

## Can the new rules fail?

Each has a corrupted record in `tools/fault-check/record`. Four defects of `lab/mutation` were also built into the real program, with `GOFLAGS=-overlay=FILE`, and run with the faults of CI:

| Defect | Violations |
|---|---|
| A parking counts at once | 124 of `parked_listed` |
| A parked robot gets a lease | 542 of `parked_no_lease`, and 166 of `joined_no_lease` |
| The claim of an earlier version confirms a later one | 259 of `artifact_current`, and 3 of `rollout_waves` |
| A lookahead need not cover the braking time | **None at first,** in 3 cases. After two further doors began to close a zone just as a robot is cut off, 6 of `lookahead`. |

That rule still has few cases, from 0 to 51 in a short run, because other failing robots usually block the zone until the permit has ended.

## Errors of the check

| Symptom | Cause | Change |
|---|---|---|
| Two readers differ in the event that follows another | One had read events that a recovery then lost, and got its gap afterwards | `event_order` permits that, if a loss had begun and a gap follows |
| A zone is clear beside a duplicate | The robot was parked, so neither machine had a lease. The promises list that exception, and the page on keys omitted it. | `clone_blocks` and `clone_detected` accept an operator's parking |
| A robot is `current` without the version | Its copy had confirmed it while the original was cut off (K2) | `artifact_current` permits that at the level `delivered` |
| `sites resume` never succeeds | A duplicate cannot report its own position. The runbook has `members move` and `--absent` for that. | `clone_during_recovery` clones a robot of a feed |
| A joined robot has permits of 2 s in place of 1 s | The restore lost its only registration, and the check omitted step 8 of the runbook. The ledger never counted it as stopped. | A loss of history begins only once every robot has registered |
| The stale status above | K6 | The status is not checked between `roll_back_volumes` and its recovery |

## On the release's code

At `32782d44`, the profiles `site`, `operations`, `load` and `probe` each passed once in full, with their time limits, on 4 cores of a shared machine.
