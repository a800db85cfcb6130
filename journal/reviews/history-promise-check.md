# The promise check of histories, tickets, the key lock and stated cursors

## Problem

Five mechanisms were replaced at once, and the three black-box checks tested the old ones. A model that wrote none of the product's code, and did not read it,
adapted them from the manual and the design, and added rules for the new promises.

## Design

[zone-check](../decisions/one-checker.md) now acts as the operator. Its rules take a hold from two independent sources: consecutive answers of `GET /v1/sites/{site}` that
are not `serving`, and the injected loss itself, through 61 s after the recovery. A site that reports a wrong phase therefore cannot excuse a clear answer.
`--duration` does not count holds, because one would otherwise fill a short run. Robots keep failing in a hold.

| Promise | Fault or workload | Rule |
|---|---|---|
| A held or halted site clears nothing and moves no robot | `force_recovery`, `roll_back_site`, `roll_back_volumes` | `hold_grants_nothing`, `loss_grants_nothing`, `recovery_holds_site` |
| A power cut needs no operator, and a zone is clear within 5 s | `cut_power` | `cold_start_is_unattended` |
| A power cut that destroys one disk loses nothing | `cut_power_with_old_disk` | All message and closure rules, without an exemption |
| The latest measurement counts, and no delay renews a position | Reports that are repeated or first sent up to about 5 s late | `latest_position_counts`, `positions_lapse` |
| A repeated call has one effect | Late copies of closes, releases and publishes | `repeated_call_has_one_result`, `clear_is_closed` |
| A key is a lock | A clone beside its original, in its absence, and across a recovery | `one_machine_has_permits`, `clone_blocks`, `clear_means_known` |
| `applied` is stated | Robots skip 2% of their entries, and omit 2% from their commits | `p1_applied_is_stated`; in fault-check, `applied_stated` |

**Wrong guess:** that a restore in place looks like a volume snapshot. Voters recognised it twice, so the site never halted. The fault now keeps the inode of the provenance file.

## Findings

No run had a false clearance, a false receipt, a robot that moved without a closure, or a lost message. When they were reported, these three were open:

1. **Handled messages that never become `applied`.** In promise-check, 7 stayed `delivered`. Each was among the oldest of a catch-up in which messages alternated with 18 or 19 gap notices.
   The cause is inferred: the lab's application commits once a second, and the Go cursor had forgotten ranges beyond its 32. The manual warns only of skips.
2. **A `passed` notice without a lost history.** A commit that has two epochs, and omits the last message of the earlier one, gets that notice although this start has handed the message over.
   The peer can then be `refused` with a detail about a lost history. The notice waits for the next entry.
3. **A running robot stays `ready` in a hold,** without a `problem`, although the manual says otherwise. Its staleness grows, so it stops.

## Runs

All ran on a shared machine with 32 cores, on commits up to `cf4eaa44`. The table omits runs that only developed the checks; those had no violation.

| Check | Load average | Result |
|---|---|---|
| zone-check, seed 1, 60 s, twice | 142; 15 | Passed. On the first record, all 27 corruptions were detected. |
| Seeds 2 to 6, single kinds of site faults | 80 to 200 | Passed |
| Seed 7, `max_staleness` 6 s | 83 to 121 | Finding 2. As expected with so long a lease, a cold start took 6.8 s, and a clone's first permits overlapped its original's last. No motion in a clear zone. |
| Seed 8, two sites and robots of `a102d81a`, twice | 80 | Two faults of the check: it did not recover the second site, and expected `complete` with an unverified site. The second record passes the corrected rule. |
| Seed 9, `max_staleness` 2 s, no stop guarantee | 75 to 85 | Passed, with 6 power cuts: clear after 3.2 to 3.6 s |
| Seed 11, 200 s, 171 faults | 37 to 85 | One refusal by finding 2. The rule now lets an omitted message lose its receipt, and the record passes. |
| Seed 12, 200 s, 172 faults | 55 to 85 | Passed |
| fault-check, 100 s | 100 to 140 | Only `isolation` failed, in 80 of 1,478 cases, with delays of up to 9.4 s |
| fault-check, 120 s, twice | 26; 13 | Passed, with 40,814 and 78,509 messages, and healthy delays of up to 0.68 s |
| promise-check, 60 s | 103 | No wrong answer, but two causes had no case, since the recorder lagged by seconds |
| promise-check, 70 s | 24 | Finding 1. All 53 corruptions were detected. |

By hand, an immobilization got a 412 after a later withdrawal, move, start or cold start. Excluded voters that kept running answered `possible_fork`, and `held` once the partition healed.

**Not checked:** bound keys, `sites upgrade`, `sites backup`, `resume --absent`, a resume beside running excluded voters, MQTT, the C leaf, and power losses that drop unsynced writes.

## Changed checks

| Check | Change | What covers its fault now |
|---|---|---|
| zone-check `recovery_closes_zones` | Deleted with the holder `recovery` | The three rules of holds. A lost closure binds robots until the resume. |
| `stop_guarantee`, `clear_is_closed` | No exemption for `recovery` | |
| `positions_lapse` | Counts from the ticket, and no longer from the request | |
| `clone_blocks` | Has 4 s from the clone's connection, in place of 3 s from its readiness, which no longer comes. Covers every zone, until `members confirm`. | Before the detection, `one_machine_has_permits` |
| `clear_means_known` | Also covers robots outside the zone, and clones | |
| `cut_power` | Split into two faults. The old or empty disk needs `sites recover`. | |
| `p2_counts` | A message with an unverified site must be `pending` | |
| `p4_once_in_order` | Accepts a `passed` notice after a loss of history, or for omitted messages | |
| `p6_accepted_is_saved` | Exempts the receipt of a robot that has omitted the message | `p1_applied_is_stated` |
| promise-check `kill_site` | Keeps every disk | zone-check's `cut_power_with_old_disk` |
| Stale `source_sequence` | A report without a ticket, which must get a 428 | zone-check's late reports |
| Lapsed positions; immobilizations | A deadline for each robot; 412 in place of 409 | |
