# Model review of state deltas, cursor summaries and the merged checker

The subjects are the zone states as deltas, the invalidation of single clearances, the queue of position reports, [cursor summaries](../decisions/cursor-summaries.md),
[a device's turn](../decisions/device-turns.md), and the changed checks of [the test tiers](../decisions/test-tiers.md) and [the checker](../decisions/one-checker.md).
It found no wrong answer and no loss in the product, and six checks that had become weaker.

## Zone states and clearances

The random simulations have at most three holders, so their states rarely reach the size of a delta.

| Attempt, all simulated | Result |
|---|---|
| 17 runs with about 150 standing payloads and 8 doors a second: wipes, rollbacks, power cuts, full disks and isolation of robots, killed gateways, moving robots with a lookahead, links down to 256 kbit/s with a buffer of 16 KiB | No violation of the lab's checks or the ledger's invariants |
| States of 6 to 143 KB that change 20 times a second, on both sides of the limit of 128 KiB and above the robot's buffer, with and without deltas, after a full disk, an isolation or a wipe | The robot always became current again. No delta failed its digest. |
| The same without the relay's reset of the base on a Want | A robot at 64 kbit/s is still not current 20 s after a full disk. `TestRobotResumesDeltasAfterAFaultWhileTheStateKeepsChanging` now covers that. |

**A lost base costs more than whole states did.** After 3 s of a full disk, the robot last had to stop at these times. Probably each delta in flight causes a fetch of its whole state; that is not traced.

| State and link | With deltas | With whole states |
|---|---|---|
| 6 KB, 512 kbit/s | 2.0 s | 0.7 s |
| 102 KB, 1 Mbit/s | 5.0 s | 1.4 s |
| 130 KB, 10 Mbit/s | 1.8 s | 0.7 s |

That was delta-base among the known issues, and is fixed. A robot that has dropped offers attaches again, but its relay kept the last of them as the base. The next deltas were unreadable,
and each caused a fetch. An Attach now ends the chain. Over five such faults with 6 KB at 512 kbit/s, the mean standstill fell from 2.87 to 0.89 s, against 0.84 s with whole states. The larger states were not measured again.
The tests are `TestDeltasDoNotProlongTheStandstillAfterAFullDisk` and `TestRepeatedAttachEndsTheChainOfDeltas`.

By reading: a delta is verified against the header's digest, so a wrong base can only cause a fetch. A position report is answered from its applied command.
The invariant on invalidations covers closed zones only, not the clearance of a message. No missing invalidation was found there, and a heartbeat evaluates every watch.

## Cursors and devices

`TestIdleSendersLoseNoCommitAndNoAppliedClaim` interleaves commits with summaries, syncs in progress, failed syncs, new relays and power cuts among 300 senders. 300 seeds passed, and it keeps 40.
It fails for a sender that leaves the active list while it differs from the base, for a commit that hides new work from the engine, and for both wrong joins of ranges.
It does not fail if `isIdle` omits its conditions on durable and unreported positions, and neither does the earlier test of idle senders.

By reading only: a lease is computed from a fresh reading of `CLOCK_BOOTTIME`, and a derived time can only be too early. The base file of `receive` is never newer than the state that a recovery takes.
A `receive` or MQTT bridge of this version needs a node of this version, because it reads a summary from the answer to each commit.

## Changed checks

Each rule of both deleted tools was compared with its successor. Every fault of `zone-check` has one. Each restored rule has a corruption that the checker missed before.

| Check | What had been lost | Now |
|---|---|---|
| `clear_message` | A robot that a message's clearance listed as stopped needed no confirmation, and nothing checked that list. A false clearance of that form passed. | Restored |
| `applied_reported` | Scanners were exempt, although `receive` commits every batch. The profile `load` had no case. | Restored for messages that stay retained, also across wipes |
| `issued_order` | The order in real time of calls from different clients | Restored |
| `receipt_readable` | `P1 unusable_format` | Restored |
| `safety_admitted` | With `-busy-machine`, a 507 for a `safety` publish passed, which depends on no time limit | It also violates `status_code` |
| `TestUpgrade` | Two repetitions for each call passed a command whose first attempt is always refused | Two in the whole test, which has three sites |
| The backlog's mean | Nothing: the runs are deterministic, and 16 seeds detect a slowdown better than one | Kept |
| `isolation`, `recovery`, `cold_start` | Their limits in CI. The simulator covers delays and cold starts, and a cold start that never ends still fails the run. | Kept |
| `clone_detected` | With `-busy-machine`, a clone that is never detected passes, since `clone_blocks` then has no case. `one_machine` and the system tests of duplicates remain. | Open |
| `token_revoked_at_start` | With `-busy-machine`, a restarted gateway may accept a revoked token. `TestWipedGatewayLoadsRevocationsBeforeItAuthorizes` remains. | Open |
| Not listed by the author | With `-busy-machine`, the events of the Go client's clearance watch are not checked, and a run passes while fewer than half of its rules lack a case. CI omits `roll_back_volumes`. | Open. `zone-check` needed no case in CI either. |

With the restored rules and `-busy-machine`, on a shared machine, `load` passed twice (12,637 cases of `applied_reported`) and `probe` once. `site` passed once with two robots of `a102d81a`,
through wipes, restored disks, a power cut and a forced recovery. The change of `TestUpgrade` was only compiled.
