# A key is a lock

## Problem

The ledger inferred which of two machines with one key was the original from addresses and from who had run alone, and bound a key
to the first machine ID that it saw. Four known issues came from that: K2, t-b19-3, t-b22-1 and batch17-1. A copy could also clear a zone
while the original still had a lease, unless a detection came in time. Receipts of a start from a new address waited 3.5 s, against P5.

## Decision

`internal/ledger/keylock` is the state machine: vacant, waiting, held, duplicate. Safety rests on three rules and on no detection:

1. Relays give a lease only to the holder that the site's own feed names.
2. Confirmations are those of the holder, received while it held the key.
3. They count once the former holder's lease has ended, and any braking time ([review](../reviews/key-lock.md)).

| Question | Options | Choice and reason |
|---|---|---|
| Does a Register wait? | Answer it after the silence, as the model review proposed; or at once | At once. A device's claims need its incarnation, and P5 allows 2 s. |
| When is the holder revoked? | At the grant; or at the registration | At the registration. At the grant, the waits for silence (3.5 s) and for the lease (2.04 s) add up, and a cold start misses its 5 s. The cost is that a copy of an unbound key stops the original. |
| From when does the former lease count? | The registration's stamp; the local time of its application; a time in the grant | The stamp is wrong: it precedes the commit, and relays get new ages until then. A local time is lost in a snapshot. So the leader puts into the grant the ledger time at which it had applied the revocation. |
| How does the table survive a purge? | Fold purged records into the base; keep the current table there | The current table, with the position that it includes. A copy can get records from a source that has purged less, and folding would then apply old ones. A newer table than the copy's head is safe. |
| Who waits for silence? | Every member; robots | Robots. The wait only gives a running original time to show itself before a zone is clear, and a gateway would be unready for 3.5 s after each restart. |
| When is an overlap a duplicate? | 1 s, 2 s or 3.5 s after the later registration | 2 s, twice a packet's lifetime, by dated sightings. Only an operator can undo a false one. |
| What does `members confirm` name? | The latest start; any start; nothing | Any start, or nothing. With only the latest, the real robot needed a restart whenever the copy had registered last. |
| Where is a duplicate listed? | The feed; the roster | The roster still, derived from the lock. Relays store it, and so drop the claims for other sites also after a restart without the ledger. |
| Who gets a marker in a first history? | Every robot; one that a relay reports as unnamed | The latter. Only a first-release robot without any claim needs it, and released nodes hand it to their applications. Members that are no robots get their holder's lease on an unnamed link. |
| Two bindings differ at a recovery | The roster's; the fleet directory's | The directory's, which is assumed current. A wrong one only refuses a machine. |

Suspension and parking can be further bits of `feed.LeaseBlocks` in a member's terms, beside the holder.

## Measurements

All are from the simulator.

| What | Time |
|---|---|
| Power returns for 3 gateways, 2 relays and 20 robots, until the zone is clear | 3.7 s |
| A copy starts, until the duplicate is listed | 2.9 s |

The exhaustive model has two machines, three starts, a lagging relay and grants at any moment. With 6 ticks it has 1,726,470 states and no violation;
the test uses 4. It fails without each of four rules. A model with one machine never reaches a duplicate.

## What failed

- **Silence by the date of a sighting.** A date precedes the packet by up to 0.5 s, and a poll comes every 0.58 s. A copy that had displaced the original's links
  could then get the key before the original had dialed again. Silence now counts from the arrival of the report.
- **Replaying claims when a duplicate ends.** Random seed 54 showed a false `delivered`: the copy was switched off, the operator confirmed at once, and the relay still had
  the copy's session. The old 5 s had hidden that. A session that was open during a duplicate now reports claims only if its start gets the key.
- **Not counting sightings while the key is vacant** shortened the time after a confirmation from 6.5 s to 3 s, but gave the key to one of two running machines for a moment.
- The mutant without fencing gave no violation in the clone scenario: two machines displace each other's links so often that the original seldom gets a lease. A package test covers it.

## What remains

- With an unbound key, a copy's receipts count until the duplicate is listed, also while the original runs. Withholding them cannot meet P5.
- A released node does not check its machine ID. The ledger recognizes the hashes of known placeholders, but not those of generated MAC addresses.
- More than 2^20 starts of one member in one history run into the next history's numbers.

## Changed checks

| Deleted or changed | What covers its fault now |
|---|---|
| `duplicates_test.go`, `duplicates_known_test.go`, `duplicates_relay_test.go`: which machine ends a duplicate by itself | `TestDuplicateBlocksEveryZoneUntilItIsConfirmed`, `TestConfirmationGivesTheKeyToTheRemainingStart`, `TestDuplicateReturnsIfTheCopyStillRunsAfterTheConfirmation`, `TestOriginalThatReturnsAfterItsCopyGotTheKeyIsADuplicate`, `TestDelayedPacketOrReportFromBeforeARestartIsNoDuplicate` |
| `duplicates_failover_test.go` | `TestWaitForTheKeyOutlastsALeaderChange`, `TestCopyGetsNoKeyWhileTheOriginalDialsAgain` |
| `duplicates_guarantee_test.go`, `start_capabilities_test.go` | `TestEarlierStartGetsNeitherTheGuaranteeNorTheCapabilitiesOfItsCopy` |
| `duplicates_staleness_test.go` | `TestFormerLeaseLastsForTheLongestMaxStalenessAlsoInASnapshot` |
| `duplicates_machines_test.go`, `duplicates_model_test.go`: automatic bindings and starts without an ID | `machine_bindings_test.go`. A start without an ID is refused for a bound key. |
| `duplicates_lost_binding_test.go` (t-b22-1, t-b22-4) | `TestCharterRestoresABindingThatTheLogLacks`, `TestRunningStartOfAnEarlierHistoryAcquiresTheKey`, e2e `TestBindingRefusesACopyAndSurvivesARestore`. `TestRunningRobotKeepsItsKeyThroughALossOfHistory` now recovers with the directory's binding. |
| `duplicates_refusals_test.go`, batch17-1 | `TestNoClaimOfADuplicateCounts`, `TestReplacedMachineHasNoLeaseAndRefusesNoClosure`. The latter no longer requires a blocked zone, since the replaced machine has no lease. |
| `lost_registration_test.go` (t-b19-3) | `TestCopyThatRegistersAfterARecoveryIsADuplicateOfTheRunningStart`, `TestLostRegistrationHaltsOnlyItsOwnHistory`. Only a sighting admits or reveals such a start now, and no receipt. |
| K2's `TestCopyOfASilentRobotConfirmsNothing` | `TestCopyOfASilentRobotConfirmsOnlyOnceThatHasNoLease` |
| `unprovenfiles_test.go`, `TestProvenStartStoresItsArchivedClaims`, `relay_address_test.go` | `fencing_test.go`. Addresses decide nothing. |
| `TestCopyBesideItsOriginalConfirmsNothingBeforeItIsDetected` | **Weaker:** `...OnceItIsDetected`. `TestCopyOfARelay...` is likewise for a bound key now. |
| `clone_address_test.go`, `clone_return_test.go`: no zone is clear for 6 s | **Changed:** while it is clear, each machine has the closure or no lease, and a duplicate follows |
| System tests in which a duplicate ended by itself | They run `members confirm` |
| Ledger tests that confirm after a restart or a reinstallation | They first wait for the key, or report the running starts |
| Checker: a robot is exempt from the limit on clearance delay for 2 s after a restart | **4 s.** The limit on receipts is unchanged. A robot with a clone may block every zone, and must now recover in every case. |
| `TestMachineIDDependsOnTheKeyAndTheFirstSerialNumber` | Its serial numbers have 4 characters, since shorter ones are refused |
