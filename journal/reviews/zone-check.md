# A model review of the promises about zones

A model that had not written the product, and had not read its other checkers, wrote [tools/zone-check](../decisions/one-checker.md) from the design and the
manual. It then read the ledger's zone code to look for a false clear. Each of the 20 rules states its promise in its docstring.

## Findings

Each fix was verified at `751f95d`: that of 7 by the random runs, and the others with their reproductions.

| | Finding | Found by | State |
|---|---|---|---|
| 1 | With lapsing off, a delayed position report replaced a newer one: false clear | Reading | Fixed |
| 2 | The same with default settings, if both reports had one `as_of` | Reading | Fixed |
| 3 | A robot that refused a closure's payload blocked only inside the zone | Reading | Fixed |
| 4 | Enrolling a removed robot's name again cleared its zone | Reading | Fixed |
| 5 | A running feed ended the wait for witnesses: clear while a robot in the zone could move | Reading | Fixed |
| 6 | After a forced recovery one ID named two contents: false receipt | Seed 4 | Fixed |
| 7 | A feed was not told of positions that a loss of history had erased, so no zone became clear | Seeds 2, 4 | Fixed |
| 8 | An empty zone is clear at once, while a cut-off robot can still enter it for `max_staleness` | Reading | Stated in the promises |
| 9 | A ledger that lost the declaration of `zone_state` left a robot current without any closure | Reading | Fixed |
| 10 | Restored voters published an old state, which a robot paired with its remaining validity | Seed 7 | Fixed |
| 11 | A known copy cleared the original's zone once both had restarted | Reading | Fixed |

These attempts found nothing: a copy of a voter followed by a partition (6 variants), expiring or publishing a reserved sender's message,
repeating a close after its release, and an enrollment in a lost history.

## Runs

Runs had 130 to 420 s of faults, on a shared machine with a load average of 6 to over 100.

| Commit | Seed | Faults | Clear answers | Violations |
|---|---|---|---|---|
| `5d3b1ed` | 1 | 84 | 6,246 | None |
| | 2 | 132 | 10,951 | Finding 7 |
| | 3 | 151 | 11,118 | None |
| | 4 | 148 | 10,683 | Findings 6 and 7 |
| `a017ab3` | 6 | 238 | 16,356 | Finding 6 |
| | 7 | 206 | 13,066 | Findings 6 and 10 |
| | 8 | 231 | 18,909 | None |
| `9bdd03f` | 9, 10 | 253 | 20,135 | None |
| `3734e67` | 11, 12 | 483 | 30,190 | None |
| `751f95d`, after the last fixes | 21, 24 | 305 | 22,619 | None |
| | 22 | 165 | 10,638 | 5 of `clone_blocks` (a) |
| | 23 | 153 | 15,628 | 15 of `clone_blocks` (b), 35 of `p1_no_receipt_while_unreachable` (c) |
| `4620ba5`, with the changed check | 25, 26, 27 | 232 | 22,186 | None |
| | 28 | 3 | 0 | Aborted: a parallel run had taken a gateway's port |
| `ec6705b`, with the original clone fault | 23 | 135 | 11,191 | No false clear. A duplicate never ended, so two zones stalled and 1,003 messages stayed pending. |
| `cc70ce5` with the fix of `13763c5` | 23, 31, 32 | 422 | 38,831 | None |

The check changed after seeds 22 and 23. [A model review](changed-checks.md) judged these changes.

- (a) The zone was clear just after a copy started, with the robot listed as `stopped`. The product had changed: a stop guarantee now covers the wait for a copy's
  detection. The rule now accepts that for 3 s. No robot was moving.
- (b) The copy started 0.06 s after the original's links were restored, and its receipts cleared the zone for about 0.4 s. That is a false clear, within the stated assumption
  that a copy of a silent robot cannot be told from a restart. The original stood still. For seeds 25 to 27 the fault waited until the original was current. That hid the case, so it was undone, and this record fails with 14 violations. [The product was changed](../decisions/duplicate-identities.md#an-original-that-returns-as-its-copy-starts) instead.
- (c) A paused robot ran again at the instant at which the shell that had started the run exited, as happens to an orphaned process group. Its application had each
  message, so the receipts were true. Nodes now have sessions of their own.

## The check's sensitivity

All 20 rules fail on corrupted copies of the record of seed 21. Three defects were also planted in `177802c` with `go build -overlay`, and run for 120 s with seed 5.

| Defect | Violations |
|---|---|
| The stop guarantee omits `braking_time` | 207 of `stop_guarantee`, 5 of `no_motion_when_clear` |
| A state from before the closure confirms it | 712 of `no_motion_when_clear`, 40 of `clear_means_known` |
| A robot is current although a change is not yet published to it | 28 of `permit_has_closures` |

## Not covered

Loss of unsynced writes, failing disks, wrong or stopped clocks, expiry, immobilization, message clearance, senders of other sites, upgrades of gateways, the C leaf, P3 and P5.
A robot without `zone_state` is not required to keep a closure that a lost history held, since the holder `recovery` has no payload.
