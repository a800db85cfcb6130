# K2: a copy of a robot's key confirms for the robot

- **Found by:** a model review of the [rules for duplicates](duplicate-identities.md).
- **Symptom:** a copy starts while the original is silent, or takes over its address. Its confirmation clears the zone.
- **Cause:** wire format v1 names no machine, so the ledger takes the copy for a restart.
- **Fix, partial:** a new start does not clear a zone while the previous one may have a valid state without the closure. The original then stands still, although it lacks the closure. Before, a copy at the same address cleared the zone at once, and one at a new address after 3.5 s, also with a `max_staleness` of a minute.
- **Cost:** a robot that restarts around a close blocks for up to 1.02 times its `max_staleness`.
- **Two gaps of that fix,** found by a model review and then reproduced in unit tests:
  - The clearance of a message lacked the wait. It has it now, and a single read waits for its end if that is at most 3.5 s away.
  - A start from the address of a predecessor that the leader had not heard for 5 s was exempt, to keep a test's limit of 1 s. A relay can serve a robot while its reports are lost, so the exemption is gone.
- **Still open:** the copy's confirmation and receipts count while the original is silent, and its receipts also in the 3 s before the detection.

## Why the confirmation cannot be refused while the original is silent

In one history a robot reboots, and gets some address from DHCP. In the other it is cut off, and an image of its disk starts with that same address.
Every node receives the same datagrams in both, for as long as the cut lasts, whether or not the address is the former one.
Refusing in both would report `expired` for messages that a rebooted robot holds, and stall its zone. The brief requires receipts through crashes and restarts.
An operator's approval of each start from a new address would narrow the case, but stalls zones at each such reboot, and misses a copy at the same address.
A machine fingerprint would separate them for new nodes, but robots cannot be upgraded, and a disk image includes the machine ID.

This argument does not cover the receipts of a copy beside a reachable original; clearance does wait for the detection. **Not tried:** a relay could withhold a session's claims
until the ledger has confirmed that its start is past `UnprovenUntil`. Receipts would be 3.5 s later after a change of address, and a new start would give none, to any site, while its ledger is down.

- **Tests:** `TestCopyAtTheAddressOfARunningRobotWaitsUntilThatHasNoValidState`, `TestCopyAtTheAddressOfAnUnreportedRobotWaitsUntilThatHasNoValidState`,
  `TestCopyAtTheAddressOfARobotDoesNotClearByAMessageWhileThatMayBeFresh`; `TestCopyOfASilentRobotConfirmsNothing` is an expected failure.
