# K2: a copy of a robot's key confirms for the robot

- **Found by:** a model review of the [rules for duplicates](duplicate-identities.md).
- **Symptom:** a copy starts while the original is silent, or takes over its address. Its confirmation clears the zone.
- **Cause:** wire format v1 names no machine, so the ledger takes the copy for a restart.
- **Fix, partial:** a new start does not clear a zone while the previous one may have a valid state without the closure. The original then stands still, although it lacks the closure. Before, a copy at the same address cleared the zone at once, and one at a new address after 3.5 s, also with a `max_staleness` of a minute.
- **Cost:** a robot that restarts around a close blocks for up to 1.02 times its `max_staleness`.
- **Failed attempt:** applying that wait to every start. `TestReturningRobotHasTheStateWithoutTheMissedChanges` then exceeded its 1 s for a robot that had been off for minutes. A start from the address of a predecessor that the leader has not heard for 5 s is therefore exempt. That is wrong only if the predecessor was still served while its relay's reports were lost.
- **Still open:** the copy's confirmation and receipts count while the original is silent, and its receipts also in the 3 s before the detection.

## Why the confirmation cannot be refused

In one history a robot loses power, gets a new disk and address, and starts. In the other it is cut off, and a copy starts at that address with an empty disk.
Every node receives the same datagrams in both, for as long as the cut lasts. Refusing in both would leave a restarted robot `pending` until expiry, and stall its zone until it has a new key.
A machine fingerprint would separate them for new nodes, but robots cannot be upgraded, and a disk image includes the machine ID.

This argument does not cover a copy beside a reachable original. Withholding every receipt for 3.5 s after a start from a new address would end that case, and was not tried: other sites' ledgers take receipts without the registration.

- **Tests:** `TestCopyAtTheAddressOfARunningRobotWaitsUntilThatHasNoValidState`; `TestCopyOfASilentRobotConfirmsNothing` is an expected failure.

## Model review

A model review that did not write the argument read the code, and ran nothing. The fixes are untested.

**The argument holds for a copy at the silent original's address, but needs another pair of histories.** Refusing a start with a new disk and address costs only an operator's approval.
An ordinary reboot and a disk image at the same address are also equal, and refusing both would end the receipts of every rebooted robot. Four parts are not covered:

- **The clearance of a message lacks the partial fix.** Only `readZoneClearance` calls `computePredecessorTimeout`, so a copy at the same address clears by a message at once.
  Add that wait in `ledger/clearance.go`. Cost: 1.02 × `max_staleness` after each restart.
- **The exemption after 5 s of silence is a false clear that was kept for a delay.** Delete the `IsUnreachable` branch in `ledger/incarnations.go`.
  Cost: a robot that returns within 1.02 × `max_staleness` of a close blocks until then, as a silent robot outside the zone already does.
- **A copy beside a reachable original:** let `siteView.ReportClaim` in `relay/replication/receipts.go` withhold a session's claims until the ledger has confirmed that its start is past `UnprovenUntil`.
  That covers other sites, as it does for `Duplicates`, and the replay repeats the claims. Cost: receipts 3.5 s later after a change of address, and none from a new start while its ledger is down.
- **A copy at another IP address, beside a silent original:** count that start only after an audited approval. Cost: an operator's step whenever a robot restarts with a new DHCP address.
