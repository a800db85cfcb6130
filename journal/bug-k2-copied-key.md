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
