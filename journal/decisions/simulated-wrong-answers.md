# Wrong answers that the simulator could not find

## Problem

Model reviews found lost messages, false receipts and false freshness in code that had passed the random runs. Some faults were
missing from the fault model. Others occurred, but no rule called their result wrong.

## Faults

Independent draws almost never produce "a sync fails, the process restarts, then the power fails" on one node. Random runs therefore
also draw whole sequences, each of which counts as one failure toward a ledger's minority.

| Fault, without its fix | Failed runs | Rule |
|---|---|---|
| Start on another node's disk | 51 of 600 | `not_a_target`, `wrong_gap` |
| Failed sync, restart and power loss, with a log that trusts its unproven tail | 20 of 150 | `not_on_disk` |
| Relay with a stopped clock | 4 of 600 | `false_fresh` (new) |
| Voter change, then a wipe | 0 of 400 | |
| The same with 512 KiB messages pending for absent devices | 1 of 600 | `lost_payload` (new) |
| Clone, then a pause of the real robot | 9 of 400 | `false_clear` |

Small payloads are copied before a voter change ends, so the change alone showed nothing. A lost payload also looked like an ordinary
expiry at an unhealthy device. The new rule needs a bound on catch-up time, which holds only under the light load of a random run.

A clone that starts while the real robot is silent cannot be told from a restart, so the checker excuses that case.

## Zones

The checker encloses the times at which a zone was closed from the holders' requests alone, and takes `max_staleness` from the
scenario. It reads neither the `stopped` list nor a sequence of the ledger.

Robots have no coordinates. A robot that chooses a route is rarely at the worst position, so the model assumes the worst: it moves in
every zone in which it is positioned until its last permission ends, and then brakes for the whole `braking_time`. That makes its
motion a function of its node's recorded answers.

The first scenario for planted defects cut one robot off for 4 s at a time. No closure waited long enough for the guarantee, and both
planted defects in it went unnoticed. The report's `uses_of_stop_guarantee` showed the cause.

One holder per closure would exceed the limit of 64 per zone behind a robot that is paused for 18 s, so each sender is one holder. A
closure of a closed zone is often clear at once, which lowers `clearance_p99_ms`; `first_clearance_p99_ms` omits those.
