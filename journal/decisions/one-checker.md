# One black-box checker

**Problem.** Four tools checked P1, P2, P4 and P6: `lab/checker`, `tools/fault-check`, `tools/zone-check` (1,381 lines of Python) and `tools/promise-check` (3,369).
CI ran only the first and the third, and each change of the protocol had to be followed in all four.

**Decision.** `lab/checker` and `tools/fault-check` remain, and CI runs both. The last commit with the other two is the parent of the one that adds this file.

## Options

| Option | Verdict |
|---|---|
| Translate both tools into packages beside `fault-check` | No: three sets of message rules would remain |
| One run with every client and fault | No: a loss of history would exempt most messages of the two busy sites, and the gated robot would block every zone |
| Three profiles with one record and one set of rules | Chosen. Where two tools had the same rule, every profile gets the stricter form. |

A call that overlaps a loss of history keeps only the rules that no recovery may break: its content, its order and `applied`.

## Runs

All ran at idle priority on a shared machine, with load averages of 100 to 300. The profiles `probe` and `site` each passed once in full, with every time limit and a case for every rule.
With `-busy-machine`, about 65 shorter runs found no fault of the product, and four of the tool:

- It read a site without a quorum with too short a timeout, and took a `position` from the frames of an earlier release, which have none.
- `stop_guarantee` rejected a robot that had returned from a suspension with the closure.
- A publish was repeated for 50 s, after the purge of its message, and its 412 counted as definite. Such messages now outlast the run.

`isolation` failed in most runs of `load`, as it did before the merge. It has not run on an idle machine.

## zone-check

| Rule | Now in `fault-check` | Its corruption, by the name in `verify_*_test.go` |
|---|---|---|
| `status_code` | `clear_answer` | status 409; clear with a blocker |
| `clear_is_closed` | `clear_closed` | released zone; no holder; unknown closure ID |
| `closure_stands` | the same | open zone |
| `recovery_holds_site` | `recovery_holds` | same number; new number without a recovery; serving before the resume |
| `hold_grants_nothing`, `loss_grants_nothing` | the same | permit; clear zone; permit before the recovery; clear zone within 61 s |
| `cold_start_is_unattended` | `cold_start` | 5.1 s |
| `permit_has_closures` | `zone_state` | permit without the closure; tugger without the payload; state from before the start; validity above max_staleness |
| `clear_means_known` | `clear_confirmed` | not delivered; robot outside the zone; tugger without the payload; clone without the closure |
| `no_motion_when_clear` | `no_motion` | driving robot; braking robot |
| `stop_guarantee` | the same | recent closure of a robot with a permit; class without a guarantee |
| `positions_lapse` | the same | late copy of an old report |
| `latest_position_counts` | `latest_position` | position without the zone; robot is not counted |
| `repeated_call_has_one_result` | `one_result` | other result |
| `unsupported_blocks` | the same | no payload |
| `clone_blocks` | `clone_blocks`, `clone_detected` | clear after the detection; no detection |
| `one_machine_has_permits` | `one_machine` | two permits |
| `foreign_disk` | the same | other exit code |
| `site_recovers` | `clear_at_last`; a timeout of a client or a fault ends the run with an error | not clear |
| `p1_id_names_one_content` | `accepted_saved`, `payload_intact` | ID of a lost message with other content; changed bytes |
| `p1_receipt_is_true` | `receipt_readable`, `no_omission`, `applied_stated` | gap for a confirmed message; last message; later handoff |
| `p1_applied_is_stated` | `applied_stated` | skipped message; omitted message |
| `p1_no_receipt_while_unreachable` | `receipt_reachable` | paused robot |
| `p2_states_are_final` | `final_states` | delivered then pending |
| `p2_counts` | `outcome`, `frozen_targets` | complete below the threshold; pending at the threshold |
| `p4_once_in_order` | `once_in_order`, `issued_order`, `idempotent_key` | repetition; entry before the stored cursor; passed notice without a loss; swap |
| `p6_accepted_is_saved` | `accepted_saved`, `settled`, `no_omission`, `justified_gap` | message from before the loss; omitted message stays pending; tugger |

| Fault or option | Now, in the profile `site` |
|---|---|
| `pause_node`, `kill_node`, `wipe_node`, `roll_back_node`, `isolate_node`, `cut_inbound_links`, `install_foreign_disk` | `pause`, `kill`, `wipe`, `restore`, `isolate`, `cut_inbound`, `foreign_disk`, on robots and gateways |
| `partition_site`, `clone_robot`, `clone_isolated_robot` | `partition`, `clone`, `clone_isolated` |
| `cut_power`, `cut_power_with_old_disk`, `replace_voter`, `force_recovery`, `roll_back_site`, `roll_back_volumes`, `clone_during_recovery` | the same |
| `silence_feed` | the same, for one feed and then both |
| 1% loss, hung applications, a late enrollment, late copies of reports and calls, stale releases, skipped and omitted entries | the same |
| `--released-binary`, `--state-only`, `--local-gateway-count`, `--site-faults` | the same flags |

## promise-check

"Lab" means `lab/checker`, whose corruptions are in `lab/checker/*_test.go`.

| Rule | Now | Its corruptions, and their present names |
|---|---|---|
| `P1 false_receipt` | `receipt_readable`, `no_omission` | `delete_delivery`, `lose_overload_message`: middle message, last message |
| `P1 wrong_content` | `payload_intact` | `modify_payload`, `truncate_burst_payload`: changed bytes |
| `P1 unusable_format` | `receipt_readable`; lab `P1 undecodable` | unusable format |
| `P1 receipt_while_down` | `receipt_reachable` | |
| `P1 receipt_before_verdict` | `gated_receipt` | `confirm_before_verdict`: receipt before the verdict |
| `P2 wrong_targets`, `changed_targets`, `wrong_required` | `frozen_targets`. With the removal of a running member: lab `P2 wrong_targets`. | |
| `P2 illegal_transition`, `counts_decreased` | `final_states`, `gated_receipt` | `revert_receipt`: delivered then pending |
| `P2 wrong_counts`, `wrong_outcome` | `outcome`, `final_states`. Thresholds that are counts: lab `P2 wrong_outcome`. | `complete_early`: complete below the threshold; `succeed_before_applied`: success before applied |
| `P2 pending_after_drain`, `early_expiry`, `unjustified_refusal` | `settled`, `no_early_expiry`, `refusal_reason` | |
| `P3 socket_overflow` | `socket_queue` | |
| `P4 repeated_or_reordered`, `issued_order` | `once_in_order`, `issued_order` | `repeat_delivery`: repetition; `swap_burst_entries`: swapped entries |
| `P4 missing_gap` | `no_omission` | `delete_gaps`: gap notice |
| `P4 unknown_message`, `not_a_target` | `payload_intact`, `only_targets` | |
| `P4 gap_without_target` | Lab `P4 wrong_gap` | |
| `P4 unexplained_sequence` | Lab `P6 wrong_sequence`; `rejected_absent` | `accept_refused_publish`: sequence skipped (lab), delivery |
| `P5 healthy_delay` | `isolation`. For `normal` messages and after a wipe: lab `P5 healthy_delay`. | `delay_probe-closure`: delay of 3 s; `delay_probe-normal`, `stall_refetch`: `TestDelayLimitFollowsTheScenario` (lab) |
| `P6 lost_message`, `reused_id`, `wrong_digest` | `accepted_saved` | `lose_message`: unknown ID |
| `P6 history_lost`, `clearance inconsistent_body` | `clear_answer` | |
| `idempotency wrong_replay` | `idempotent_key` | `duplicate_replay`: new ID |
| `if_latest false_accept`, `false_reject` | `if_latest` | `ignore_precondition`: ignored precondition |
| `clearance false_clear`, `omitted_blocker` | `clear_message`. A restarted robot: `gated_clearance`. A removed one: lab `clearance false_clear`. | `renew_lapsed_positions`: lapsed positions; `clear_despite_…`: superseded, pending, unknown position, not targeted; `omit_blocker_…`: omitted pending blocker, omitted unapplied blocker, omitted blocker |
| `clearance false_immobilization` | `immobilized` | `extend_immobilizations`: ended statement; `ignore_withdrawal`: withdrawn statement |
| `applied false_report`, `withdrawn` | `applied_stated`, `applied_final` | `apply_while_pending`: applied while pending; `withdraw_applied`: withdrawal |
| `applied never_reported`, `wrong_count` | `applied_reported`, `applied_count` | `drop_applied`: never applied; `count_delivered_as_applied`: delivered counted as applied |
| `overload safety_refused`, `refused_but_delivered` | `safety_admitted`, `rejected_absent` | `refuse_safety_publish`: rejection; `deliver_refused_publish`: delivery |
| `ready missing_message`, `not_registered` | `ready_complete`, `ready_registered` | `report_ready_early`: ready at once; `refetch_only_local_messages`: only local messages are fetched again; `skip_registration`: same incarnation |
| `staleness too_low`, `without_ledger` | `staleness`, `stale_without_ledger` | `cap_staleness`: capped at 500 ms; `reset_staleness`: staleness of 0 |
| `recovery false_clear`, `false_ready` | `gated_clearance`, `gated_ready` | `clear_despite_…` for four causes: clear, since one condition judges all; `report_ready_after_rollback`: ready after a rollback |
| `recovery timeout`, `record error` | The timeout of a step, or an error, ends the run | `block_after_restart` has no record to corrupt: `TestPollUntilEndsAtItsTimeout` |
| `token wrong_answer`, `denied_but_delivered` | `token_scope`, `rejected_absent` | `permit_…`, `deny_permitted_request`: other code; `deliver_denied_publish`: delivery |
| `token accepted_after_revocation` | `token_revoked`, `token_revoked_at_start` | `accept_revoked_token`: other code |
| `capacity wrong_limit`, `refusal_had_an_effect` | `sender_limit`, `rejected_absent` | `use_safety_reserve`: normal sender in the reserve; `omit_safety_reserve`: smaller reserve; `store_refused_message`: used key or sequence |
| `api unexpected_code`; the command `bad-input` | `status_code`, `outcome`, `clear_answer`; `bad_input` | |
| `record no_coverage`, `incomplete`, `missing_summary` | A rule without a case; `settled`; `no_omission` | `TestVerdict` |

| Fault, workload or fleet | Now |
|---|---|
| Pauses, kills, wipes and rollbacks of devices and of one gateway at a time | `load` and `probe`. `site` prefers the leader. |
| The kill of a whole site; `--local-faults overlapping` | `cut_power` and `kill_gateways`; `overlap` |
| `--local-faults restarts`: a wiped robot that is paused after its registration | The gated robot's rollback; lab: robot has restarted without the message |
| The gated robot's four restarts, the socket devices, tokens, overload through another site's gateway, the limit of senders, bad input | `probe` |
| Racing closure messages, early expiry, two-zone and unknown positions, immobilizations, `level=applied`, pages of peers, bursts at size boundaries, mixed priorities | `load` |
| Removal of running members; emulated links; relays that are no gateways; 5 voters | The lab's scenarios and random simulations. Borrowed voters also by `-local-gateway-count`. |
| Several machines, and the loss of one | `load` and `probe`. `kernwick sites` names the leaders. |

## Changed checks

[A model review](../reviews/deltas-and-cursors.md#changed-checks) restored five rules, and lists what stays more lenient.

| Check | Change | Why |
|---|---|---|
| `stop_guarantee` | A robot may also count as stopped once its last permit without the closure and its braking time have ended, or if it has never had a permit | A suspended lease makes the wait begin before the close. `no_motion` and `clear_confirmed` still judge the robot itself. |
| `positions_lapse`, `clear_message` | One valid position suffices. A robot whose position is unknown or has lapsed is judged as if it were in the zone. | That is the present rule of clearance |
| `once_in_order`, `settled` | The two exemptions for an omitted entry are gone | The node no longer needs them |
| `isolation`, `safety_admitted`, `recovery`, `cold_start`, `clone_detected`, `token_revoked_at_start` | Not asserted with `-busy-machine`, and so in CI. CI used to assert `cold_start` and `clone_detected` whenever its seed drew their faults. | A starved machine violates them. The simulator asserts such limits in virtual time. |
| The period of a loss | It covers each call that overlaps it, instead of each answer until 1 s after it. The survivor is cut off once it has no lag, instead of after 1 s. | The fixed second depended on the machine's load |
| `clear_positions`, `zone_targets` | For 15 s after a report with an unknown outcome, a robot may count in further zones, never in fewer | The manual says that a late copy can widen a position |
| Waits | 3 min instead of 40 to 120 s. A refusal of a foreign disk may take 1 min instead of 5 s. | The same |
| Corruptions | They change a small fixed record in a unit test, instead of a real one on request | CI runs them. A rule without a case in a real record fails the run. |
| `applied_reported` | Only for monitors and scanners, instead of all devices | The other applications never commit their last entries |
| `bad_input` | The largest payload is 4 MiB instead of 64 MiB, and random datagrams go only to nodes with a fixed port | The fleet's limit; the others take a new port at each start |
