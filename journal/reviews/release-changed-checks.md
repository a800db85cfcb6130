# Model review of the changed checks of 0.4.0

A model that wrote none of these changes read every modified or removed line of the tests, scenarios, checkers, budgets, `.ci/run` and the manual from `72af9b29` to **`87f007b8`**,
and some older changes that had no review. It ran only the simulations below and the tests that it changed. Its own changes have had no second review.

## Weaker without need, and restored

| Check | What was lost | Now |
|---|---|---|
| `max_bulk_delay` of both `zones-lookahead*.yaml`, 30 s since `39eaf882` | It was raised after a failure, and then admitted [a slowdown](#late-patches-without-a-fault) | 15 s. **Both scenarios fail it.** CI runs neither. |
| `relay-loss.yaml`, since dedicated voters | With its seed, both kills and one of the two pauses hit a gateway without devices | `skip_first: 3`. Simulated with `--tick 1ms`: no violation, longest closure 505 ms, median 58 ms. |
| `two-paused-gateways.yaml`, the test of K38, which no author had listed | One of its two gateways had become a dedicated voter, so no robot lost both its primary and its standby | `two-paused-relays.yaml` is a further case, and passes |
| `TestOutcomeOfAChangeWithoutASuccess` (`ca38058b`) | It discarded any outcome unless every gateway had got the close, so also a false "unavailable" after the first had | It repeats only an "unavailable" of a close that no gateway has got |

`TestScenariosOfARelayLossSelectOnlyGatewaysThatServeDevices` compares the two scenarios with the product's relay lists, and fails with `skip_first: 2`.

### Late patches without a fault

Each row is one whole simulated run with the scenario's seed and the default tick.

| Commit | `zones-lookahead.yaml`: longest patch, s | Violations | `zones-lookahead-faults.yaml`: longest patch, s | Violations |
|---|---|---|---|---|
| `f34a7235`, [by its author](../decisions/door-latency.md#what-stands-in-the-way) | 20.6 | Not recorded | | |
| `c2432cbc` | 28.8 | 3 | 22.2 | 1 |
| `fffed4e2`, with [less redundancy](../decisions/awaited-redundancy.md) | 28.0 | 2 | 24.6, and one expired | 2 |

Healthy robots miss P5 by up to 5 s beyond its 2 s, and by 10 s in one run with `--tick 1ms`. The known issues listed that only for a throttled path. It is now **full-radio**, and
`TestPatchesBesideDoorsOnAFullRadioAddAtMostTwoSeconds` is its expected failure: a fifth of the site, which showed it with 3 of 4 seeds. Without the site-wide notices and with 30 s of load, 0 of 4 did.
The slowdown since `f34a7235` was not bisected.

## Weaker, and kept

| Check | What it no longer detects | Why it stays |
|---|---|---|
| The lab's warm-up of 2.5 s (`5043e118`) | A stall from the first relay list under load, on real processes with 100 nodes or more | Real devices share no disk. Compared releases got the same wait, and the manual now states it. |
| `TestOutcomeOfAChangeWithoutASuccess` | A client that needs over 3 s to get past a refusing address | That limit depended on the machine's load |
| fault-check: a loss of history waits until every robot has registered (`50b4591c`) | A recovery that loses a robot's only registration. **The workload was changed after a failure.** | That robot has the default `max_staleness`, which the rules do not model. It is t-history-4, whose row now has this trigger. Only the ledger's tests check that it never counts as stopped. |
| fault-check: `clone_blocks`, `clone_detected` | A clear zone beside a duplicate that an operator has parked. `parked_listed` checks the braking of the original only. | `parked_no_lease` covers both machines, and only the new profile parks |
| fault-check: `artifact_current`, `artifact_assigned` | A status from rolled-back volumes (K6), and a clone's receipt at `delivered` (K2) | Both are in the failure model, and the rules are new |
| `soak.yaml`, `leader-loss.yaml` | The leader, and 11 of the soak's 28 faulty gateways, serve no device | That is the product's layout. The other 17 serve devices. |
| The backup drills | A robot's very first start after a restore at other addresses | It now has a stored list of the lost gateways, which is the harder case |
| The manual: a resend "requires all" of its targets | It keeps the original's threshold, so it can be `complete` sooner | Deliberate, and among the breaking changes. No clearance depends on a threshold. **It caused the open bug resend-share.** |
| The manual: a duplicate blocks every zone | Only an unparked one does | The product did not change, and neither machine has a lease |

## As strict or stricter

| Check | Verdict |
|---|---|
| "rare pauses" in `TestTimeoutExtensionFollowsRecentLateness` (`d63db9e4`) | As strict. The former input is the case "long pauses in a row", with 2 of its 5 wake-ups and the exact value of the new rule. |
| `early_stop_guarantee`; a parked robot's receipt | [Reviewed for restarts and parking](door-mechanisms.md#changed-checks). The end of the last permit and a clone's start are also lower bounds of the revocation, and `moving_robot` checks both machines before any exemption. |
| ZONES-13 | As strict: the robots that have the bug read no deltas, and the same workload with deltas is a regular test |
| The cursor tests | [Reviewed before](cursors.md#changed-checks). The case that was left uncovered now has the expected failure connectors2-4. |
| The set-up of `tools/bug-check` | Stricter: the same faults and limits, and a wrong ranking is an error of the harness |
| The split of fault-check (`bdfed970`) | As strict. A comparison of all declarations, without letter case and package names, shows no lost rule, fault or corruption. `clear_confirmed` yields to `lookahead` only in the new profile. |
| `installForeignDisk` | As strict: it waits only until the copy has a file, and still requires exit code 1 |
| `TestOperateAFleetWithTheInstalledBinary` | Stricter: the former selector remains, and must now stay `pending` |
| `TestResendReachesOnlyTheDevicesThatMissedAPatch` | As strict: `--threshold all` gives the former request, and another test has the default |
| The tests that moved to the long tier | As strict: `.ci/run` enables that tier, also under `-race -short`. `requireConverter` skips with `-short`, as its callers' `startFleet` already did. |
| The constants that moved to `durations.go` | Every value is unchanged, also the three that are now derived |
| `TestUpgrade` | Stricter: every key, the rosters, a receipt, and each field of each audit event |
| The golden files | Stricter: no released file changed. A robot without capabilities omits a line of the description, which is still compared whole. |
| t-runbooks-7 | A regular test of the new metric, and a test of its alert |
| Other moved or merged tests | No test's name is lost. `BenchmarkIdentity` is part of `BenchmarkOperations`, without the timings of `tokens create`. |
| The budget of `docs/concepts` | 4,000 words in place of 4,800, after two topics moved to the reference, which has no budget |
| Rows that left the known issues | Each is fixed and has a test, except clearance-lapse, which the page on positions specifies and a new test asserts |

## Later changes

`TestNoMethodTakesAForeignAnswerForAResultOrARejection` called each method with empty names, which the client now refuses before it sends. It passes valid names, and its assertion is unchanged.

A second model review read that change, this review's own commits (`d7dbfef5`, `c2432cbc`, `e0aff6c5`), the helper that `8f7413ad` extracted from `findLateDelivery`, and the page budgets. It found each as strict or stricter.
