# Model review of the key lock

The subject is [key-lock.md](../decisions/key-lock.md): the lock, the lease records of the feed, and machine bindings.

## Finds

Each test failed before its fix.

| Find | Fix | Test |
|---|---|---|
| **False clearance.** A copy's confirmation counted as soon as the original's lease had ended. A robot with a stop guarantee still brakes then. The wait for silence hid that only while `max_staleness` + `braking_time` was under 3.5 s. The third release had the same omission. | The wait includes the braking time, as that for a robot outside the zone does. It still ends no later than the stop guarantee. | `TestCopyClearsNoZoneWhileTheOriginalMayStillBrake` |
| **False clearance.** The ledger dropped the withdrawal of a start that waited for its key, and a device withdraws just after a restart. At the grant a relay repeats both claims. If the confirmation was committed first, the message cleared its zone until the refusal followed. | A waiting start's withdrawal counts. It can only block. | `TestRefusalOfAStartThatWaitsForItsKeyIsAWithdrawal` |
| After `members confirm --incarnation` with the latest start, the member reported no machine ID until it restarted, and so could not be bound to it. | The ID comes from that start's capabilities | `TestConfirmedStartCanBeBoundToItsReportedMachine` |
| Placeholder UUIDs that inventory tools such as osquery list were accepted | Eight more values | `TestPlaceholdersAreNoSerialNumbers` |
| The manual stated the invariant without its exception, a clone of a running machine. It also omitted the marker that an application can get in a first history. | `docs/concepts/keys.md` | |

## Examined without a find

- **Released robots, as real processes.** `TestReleasedRobotsRegainTheirLease` passed once with each of the three releases: failovers without any claim, a stop,
  a crash loop, an emptied directory, and a restart while each gateway is paused. A new lease took 3.6 to 4.0 s after a restart, and up to 5.0 s with a paused gateway. No duplicate arose.
  The three released C leaves ran once by hand through three failovers and a restart, and were fresh after each.
- **A restart beside a fault.** `TestRestartBesideAFaultRegainsTheLeaseAndIsNoDuplicate` pauses, isolates or kills the robot's relay, the leader or all gateways, before the restart and during the wait.
- **A relay that is behind or reset,** by reading. Its age advances only while its copy is complete, and an unloaded feed gives no lease. A reset takes the source's whole table.
  A claim that precedes the grant is repeated with the record, after a load, and every 2 s.
- **A leader change,** by reading. A new leader dates the revocation later than its predecessor, which only lengthens the wait.
- **Robots without `zone_state`,** by reading. A change of start withdraws their payload confirmations and publishes the payloads again, and the wait for the former holder applies to them too.

## Changed checks

| Check | Verdict |
|---|---|
| The checker's 4 s after a restart | The 4 s follow from the rule: 3.5 s of silence and one report. Receipts keep their limit. But a closure 2 to 4 s after a restart had no limit at all. **Restored:** its 2 s now count from the end of the wait (`TestClearanceAfterARestartHasADeadlineFromTheWaitForTheKey`). |
| `TestCopyBesideItsOriginalConfirmsNothingBeforeItIsDetected`, `TestCopyOfARelay...` | **Weaker, as is the product.** In the former test's scenario, the messages of the first 2.8 s get a false `delivered`. See below. |
| `clone_address_test.go`, `clone_return_test.go`, `TestReplacedMachineHasNoLeaseAndRefusesNoClosure` | They keep their faults, and assert the invariant. They no longer require a blocked zone, which the rule does not promise. |
| Tests that wait for the key or run `members confirm` | As strict |
| Deleted tests of which machine ends a duplicate | The behavior is gone. `TestDuplicateBlocksEveryZoneUntilItIsConfirmed` requires a block in their situations. |
| Changed by this review | `TestFormerLeaseLasts...` expects the braking time too. `TestZonesSurviveASnapshotAndAColdStart` confirms after its wait instead of before it, since a cold start counts only the time up to the last command. |

## K2

The argument holds for a silent original. A robot that reboots, and a robot that is cut off while an image of it starts, send the same packets unless the key is bound.
A clone of a running machine also has its incarnation, so both get leases.

It does not cover the first 3 s of a copy beside a running original. That case is decidable: withholding a new start's receipts until it holds the key closes it,
and the third release did so for a new address. It would delay the receipts after every restart by 3.5 to 4 s, against P5. The window is therefore a choice.
It never clears a zone for a robot with a lease, and a binding closes it. No key is bound by default, however.

## Not fixed

- `members confirm --incarnation` accepts any number up to the latest start. With a wrong one, the duplicate returns.
- `members bind --machine` takes a mistyped ID for a serial number, which can also have 16 hexadecimal digits. The robot then has no lease until the binding is corrected.
- No list of placeholders is complete, and the ledger cannot compare the IDs of two members, because each includes its key.
- The checker does not add the braking time to the lease of a cloned robot, so only the ledger's test covers the first find.
