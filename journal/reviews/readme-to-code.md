# From the README to the code

A model review at `4eeea784`. A model that had not seen the project read only the README and its links, and traced a zone closure to the code.
No person has repeated it. The path was README, [architecture](../../docs/internals/architecture.md#from-a-close-to-the-clearance), then the named files.

## The trace

Paths are in `internal/`.

| Step | File and function |
|---|---|
| The door sends `PUT .../closures/HOLDER?wait=5s` | `gateway/api/zones.go` `closeZone`; `ledger/router/call.go` `Call` |
| The leader proposes the close | `ledger/operation_zones.go` `submitCloseZone` |
| Each voter closes the zone and publishes the state | `ledger/fsm/command.go` `ApplyCommand`; in `ledger/fsm/zones`, `zone_closures.go` `CloseZone` and `zone_publication.go` `PublishZones` |
| Relays copy and offer it | `relay/replication/replica.go` `handleRecords`; `relay/offer.go` `Produce` |
| The robot stores, syncs and claims it | In `device/inbox`, `offer.go` `handleOffer`, `inbox.go` `finishSync` and `claims.go` `confirmDurableEntries` |
| Relays merge the claims | `relay/session.go` `handleReceipt`; `relay/replication/receipts.go` `ReportClaim` and `ForwardReceipts` |
| The ledger commits them | `ledger/factqueue.go` `MergeFacts`; `ledger/fsm/zones/zone_robots.go` `ConfirmZones` |
| The gateway reads and watches the clearance | `gateway/api/clearance.go` `readClearance`; `ledger/clearancewatch.go` `watchClearance` |
| The leader judges each robot, then the site | `ledger/fsm/zones/clearance_robots.go` `evaluateRobots`; `ledger/permit/verdict.go` `Judge`; `ledger/clearance.go` `evaluateClearance` |
| It commits the clear period, and answers | `ledger/clearancewatch.go` `admitResult`; `ledger/zone_periods.go` `recordClearPeriod` |

## Findings

| Kind | Finding |
|---|---|
| Wrong | "Decide" named `fsm/members/clearance_robots.go`, which only selects robots. The evaluation is in the file of that name in `fsm/zones`. |
| Wrong | Its `clearance.go` could be read as `ledger/clearance.go` or `ledger/fsm/clearance.go`, which does not exist. |
| Missing | `permit.Judge`, which is the rule, was not in the table. |
| Missing | The table named only three functions, and mixed the files of a close with those of a publish. |
| Missing | Nothing said that the close and the clearance are separate ledger calls, or that "clear" also waits for devices' clocks. |
| Stale | The ledger's table of packages lacked `permit`, `keylock`, `position`, `ticket`, `router`, `consensus` and five more. |
| Stale | The promise of clearance did not say that a confirmation waits until a former holder of the robot's key has stopped (`ComputeFormerMotionEnd`). |
| Guess | The glossary lacked lease, permit, start, suspension, parking and hold. The code says "permit" where the manual says "lease". |
| Guess | No page introduced `delivered`, `applied` or a threshold. Their definitions were spread over the promises and the references. |
| Guess | No page linked [the safety argument](../decisions/permits.md) of suspensions, lookahead and parking. |
| Guess | The README did not say which of its links leads to the code. |

All are fixed. The walkthrough now names a function for each step.

## Statements checked against the code afterwards

| Page | Was wrong or outdated |
|---|---|
| HTTP API | A clear zone needed "every robot's position known and fresh". A robot without a valid position needs only what one inside needs. |
| Zones | The wait for a robot outside applied the factor 1.02 to `max_staleness` alone. `computeMotionEnd` applies it to the sum with `braking_time`. |
| Promises, clearance | It omitted suspensions, the two conditions on robots without a valid position, and that no stop guarantee applies to a message. |
| Promises, P5 and P6 | A cold start needed "all voters", also demoted ones. Parked and immobilized robots were no exception to `possible_fork`. |
| Promises, P1 | Any unhandled message that a cursor passed ended its clearance. One that it states as skipped does not. |
| Promises, tests | 15 tests had the wrong package, and 11 planted defects were missing. |
| Architecture, ledger | Admission never refused a `safety` publish. It does in a flood. |

The check was by reading. The example in [receipts](../../docs/concepts/receipts.md) follows `computeOutcome`, and was not run on a fleet. The measured figures in P5 were not repeated.
