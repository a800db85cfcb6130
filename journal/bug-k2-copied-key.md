# K2: a copy of a robot's key confirms for the robot

- **Found by:** a model review of the [rules for duplicates](duplicate-identities.md).
- **Symptom:** a copy starts while the original is silent, or takes over its address. Its confirmation clears the zone.
- **Cause:** wire format v1 names no machine, so the ledger takes the copy for a restart.
- **Fix, partial:** a new start does not clear a zone while the previous one may have a valid state without the closure. The original then stands still, although it lacks the closure. Before, a copy at the same address cleared the zone at once, and one at a new address after 3.5 s, also with a `max_staleness` of a minute.
- **Cost:** a robot that restarts around a close blocks for up to 1.02 times its `max_staleness`.
- **Two gaps of that fix,** found by a model review and then reproduced in unit tests:
  - The clearance of a message lacked the wait. It has it now, and a single read waits for its end if that is at most 3.5 s away.
  - A start from the address of a predecessor that the leader had not heard for 5 s was exempt, to keep a test's limit of 1 s. A relay can serve a robot while its reports are lost, so the exemption is gone.
- **Still open:** the copy's confirmation and receipts count while the original is silent. Before the detection, only the receipts that are exempt below do.

## Receipts before the detection

A copy beside a reachable original confirmed messages for about 3 s. A relay now withholds a session's claims, from senders of every site, until its start is *proven*: registered, and past `UnprovenUntil` by a time that a quorum has confirmed.
The answer to a registration says whether it is. The answer to a relay's report has the proven start of every member, if a digest differs, so a device that changes its relay does not wait. No entry of the log changes.

| Exempt | Reason |
|---|---|
| Refusals of the own site's messages | They [block a clearance](bug-t-zones-5-duplicate-hides-refusal.md). |
| Zone states and closure payloads | Their clearance already waits for the detection. |
| A relay's own inbox | **Failed attempt.** It has no address, so it waited after every restart. `TestRandomRunsPass` and `TestRandomRunsWithAFailedMajorityPass` then missed P5 in 4 runs, with confirmations after 2.4 to 4.3 s. |
| A registered start at a relay that has had no answer of that site's ledger, 0.5 s after it began to serve the site | Otherwise the devices of a site whose gateways are dead could not confirm through another site. |

A withheld claim that may show lost history is forwarded as a skipped range. Relays and leaders of earlier releases withhold nothing.

**Cost.** A start's first receipts wait for its registration, and up to 4 s more from a new address, which is every start of a robot of the first release. A single read of a message's clearance then answers "not clear" instead of waiting.
A leaf that restarts while its ledger is down stays `pending` for other sites until the ledger returns. The claims of a session that closes unproven [wait for the verdict](bug-batch5-1-unproven-claims-were-lost.md).
After a registration, each relay gets about one byte for each member of the site, at most twice a second.

## Why the confirmation cannot be refused while the original is silent

In one history a robot reboots, and gets some address from DHCP. In the other it is cut off, and an image of its disk starts with that same address.
Every node receives the same datagrams in both, for as long as the cut lasts, whether or not the address is the former one.
Refusing in both would report `expired` for messages that a rebooted robot holds, and stall its zone. The brief requires receipts through crashes and restarts.
An operator's approval of each start from a new address would narrow the case, but stalls zones at each such reboot, and misses a copy at the same address.

A machine fingerprint in the nonce was not built. The brief's robots cannot be upgraded and send a random nonce, so both histories stay equal for them.
For an upgraded leaf it leaves another equal pair: a robot's disk moves to a replacement board, or an image of it starts on that board while the robot is cut off.
Only a new key could end a refusal of both, and that turns the messages which wait for the repaired robot into `removed`. It would still catch most copies of such leaves, for a new key after each change of hardware.

## Design of the fingerprint

None of this is built or tested.

| Part | Design |
|---|---|
| Source | The firmware's serial number, from the device tree or DMI, hashed with the member's key. A leaf that can read none sends a random nonce. An image includes `/etc/machine-id`, and a container's MAC address changes. |
| Nonce | A marker of 16 bits, a fingerprint of 16, and 32 random bits |
| Ledger | Under the revised rules, a robot's first marked registration stores the fingerprint. A start with another one is registered, so that detection still works, but is never proven and blocks as `duplicate`. |
| Replacement | A new disk in the same computer needs no step. A new computer needs a new key: remove the member and enroll it again. |

What blocks it:

- **The verdict must be in the roster.** After a loss of history, a receipt registers its start again, and has no nonce (`isRegistrationLost`). A relay that has never reached the ledger forwards a registered start's claims.
  The fingerprint therefore needs a roster format and a merge rule. `observeStart` also ends a listed duplicate once the machine that last ran alone is heard, which a copy becomes after 3.5 s.
- **An unmarked nonce is ambiguous.** If it is accepted, a copy that cannot read its serial number passes, and DMI's is readable only by root. If not, a downgrade or a change of user blocks a real robot's zones until it has a new key.
- **The nonce gets weaker.** The ledger takes an equal nonce for a repeated request, and keeps the previous start's confirmations. That would happen once in 2^32 restarts instead of 2^64.
- **Verification.** Earlier changes to these rules had false clears that took thousands of random simulations to find, and there was no time for those.

## Tests

- `TestCopyBesideItsOriginalConfirmsNothingBeforeItIsDetected`, `TestRobotThatRestartsWithoutItsLedgerConfirmsOnceThatReturns`,
  `TestCopyAtTheAddressOfARunningRobotWaitsUntilThatHasNoValidState`, `TestCopyAtTheAddressOfAnUnreportedRobotWaitsUntilThatHasNoValidState`,
  `TestCopyAtTheAddressOfARobotDoesNotClearByAMessageWhileThatMayBeFresh`; `TestCopyOfASilentRobotConfirmsNothing` is an expected failure.

## Model review

A model review that did not write the argument ran nothing for it, so its proposals are untested.

**The argument holds for a robot with a random nonce whose original is silent.** It does not cover:

- **An upgraded leaf.** Refusing a moved disk breaks no promise, since `removed` is a permitted state, and a repair has an operator. The fingerprint is left to try.
- **A relay's own inbox while the original is reachable.** Those histories differ within 3 s. The failed attempt delayed every restart because that inbox has no address. Registering the relay's address would delay only a start from a new one.
