# Model review of artifacts, results, rollouts and deltas

The subjects are [artifacts](../decisions/artifacts.md), [results](../decisions/results.md), [rollouts](../decisions/rollouts.md) and [deltas](../decisions/deltas.md).
The review found four faults, all in rollouts. It found no false version, no superseded offer, no lost result and no wrong byte.

## What failed

Each was found by reading the code, and has a test in `lab/systemtest/rollouts_test.go` that failed before its fix.

| Fault | Cause | Rule now |
|---|---|---|
| After a `retry`, the next wave started although the failed devices had not answered | The new message erased the failures. Only the last wave had to answer, and only its connected devices. | A site remembers whom it has retried. While those that have not answered could exceed the budget, nothing soaks or advances. They never fail the rollout. |
| A `retry` in the morning sent the version at once | It was an ordinary resend | The failed devices wait for another admission |
| With a `threshold` below `all`, a site outside its window got the version | The other sites met the threshold, and a complete rollout has no window | It does not complete while a connected device waits |
| With the default threshold, a radio outage in such a site had the same effect | Its devices were offline, so nothing awaited them | A device is `waiting`, and not `offline`, until its site has had a window since its wave started |

The last rule needs state: each admission, even an empty one, records how many waves have started. Without it, "offline devices wait while the window is closed" would
never complete a rollout in two distant sites that each have one dead robot.

## Two behaviours that stay

- **A silent site blocks a rollout.** Its devices are not offline: they may be installing the version and failing. Counting them apart would let a timeout start a wave beyond the budget.
- **A device that has missed its window gets the version at its return,** once the rollout is complete. Rule 18 promises a returning device its version, and the alternative keeps two assignments for ever.

## What held

On real processes, in two sites with 7 gateways. The times are from a shared machine.

| Attempt | Result |
|---|---|
| Robots of 0.2.0, 0.3.0 and this release with `kernwick receive`: an assignment, a rollout at `applied`, a rollback, restarts, wiped nodes with a kept cursor | Equal bytes, and no repeated file |
| A new robot, and one that has missed two versions | Each had only its version, 1.3 s after its start. A wiped one got its gap notice after 0.1 s, and then the version. |
| Three versions of exactly 64 MiB | Equal bytes. The first took 15 s and each delta under 3 s. The peak memory was 53 MiB on a robot and 481 MiB on a gateway of the origin, whose stated need is 512 MiB plus uploads. |
| A backup with 204 MiB of versions, restored to wiped voters | Equal bytes, and the rollout is listed. The restore took 37 s. In a smaller run, the robots were current again after the resume. |
| `sites upgrade` from 0.3.0, with an assignment between the upgrades of two sites | `site_held` and `unknown`, and then complete |
| With the race detector: 40 concurrent artifacts, each with a rollout, and a killed gateway | All complete with equal bytes, and no race |
| 300 single enrollments | All are listed as missing, and the first and the last got the version |
| The MQTT bridge: a `failed` result, a killed node, a retry | The result survives, and the retry continues |
| A cursor that skips the version, then a restart and a wipe | Always `not_applied` |
| Versions of 4 MiB on a disk of 7 MiB, and of 60 MiB on one of 100 MiB; then a `safety` message on the filled disk | All are delivered |

Simulated: a failure, a retry and a rollback with borrowed voters and through a fallback gateway; a rollback through a gateway that is no voter.
During a rollout of a delta to 100 robots, the slowest of 100 closures took 64.5 ms, against 58.4 ms without. A window follows the wall clock across both daylight-saving changes.

**A disk that is smaller than one segment stays full.** A robot of 400 Mbit/s has segments of 16 to 24 MiB. On a disk of 14 MiB, its second version of 8 MiB stayed `storage_full`, although it had discarded the base:
a segment is freed only as a whole. That disk is below the stated requirement, and the status is right, so nothing was changed.

Not tried: faults of the forwarding tree beyond its own tests, and closure latency during a rollout on real processes.

## Changed checks

| Check | Judgment |
|---|---|
| The OpenAPI exchange check accepts any body where a response declares `*/*` | As strict. Only the 200 of a version's bytes declares it. |
| Two snapshot tests pass the whole decoded snapshot to `TransferPayloads` | As strict. Their assertions are unchanged. |
| `import_fields_test.go` exempts the capabilities of results and payload deltas | Right. No code of the ledger reads them. |
