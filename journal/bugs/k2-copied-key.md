# K2: a copy of a robot's key confirms for the robot

- **Found by:** a model review of the [rules for duplicates](../decisions/duplicate-identities.md).
- **Symptom:** a copy starts while the original is silent, or takes over its address. Its confirmation clears the zone.
- **Cause:** wire format v1 names no machine, so the ledger takes the copy for a restart.
- **Fix, partial:** a new start does not clear a zone while the previous one may have a valid state without the closure. The original then stands still, although it lacks the closure. Before, a copy at the same address cleared the zone at once, and one at a new address after 3.5 s, also with a `max_staleness` of a minute.
- **Cost:** a robot that restarts around a close blocks for up to 1.02 times its `max_staleness`.
- **Two gaps of that fix,** found by a model review and then reproduced in unit tests:
  - The clearance of a message lacked the wait. It has it now, and a single read waits for its end if that is at most 3.5 s away.
  - A start from the address of a predecessor that the leader had not heard for 5 s was exempt, to keep a test's limit of 1 s. A relay can serve a robot while its reports are lost, so the exemption is gone.
- **Still open:** without a [machine ID](#the-machine-id), the copy's confirmation and receipts count while the original is silent. Before the detection, only the receipts that are exempt below do.

## Receipts before the detection

A copy beside a reachable original confirmed messages for about 3 s. A relay now withholds a session's claims, from senders of every site, until its start is *proven*: registered, and past `UnprovenUntil` by a time that a quorum has confirmed.
The answer to a registration says whether it is. The answer to a relay's report has the proven start of every member, if a digest differs, so a device that changes its relay does not wait. No entry of the log changes.

| Exempt | Reason |
|---|---|
| Refusals of the own site's messages | They [block a clearance](t-zones-5-duplicate-hides-refusal.md). |
| A registered start's zone states and closure payloads | Their clearance already waits for the detection. |
| A registered start at a relay that has had no answer of that site's ledger, 0.5 s after it began to serve the site | Otherwise the devices of a site whose gateways are dead could not confirm through another site. |

**A relay's own inbox** was first exempt too. A first attempt made it wait after every restart, and `TestRandomRunsPass` and `TestRandomRunsWithAFailedMajorityPass` missed P5 in 4 runs, with confirmations after 2.4 to 4.3 s.
It now waits for its registration, and for the detection only if the next node sees it at neither its enrolled nor its previous address. That needs the revised rules. A gateway that registers as the leader does not wait.

A withheld claim that may show lost history is forwarded as a skipped range. Relays and leaders of earlier releases withhold nothing.

**Cost.** A start's first receipts wait for its registration, and up to 4 s more from a new address, which is every start of a robot of the first release. A single read of a message's clearance then answers "not clear" instead of waiting.
A leaf that restarts while its ledger is down stays `pending` for other sites until the ledger returns. The claims of a session that closes unproven [wait for the verdict](batch5-1-unproven-claims-were-lost.md).
After a registration, each relay gets about one byte for each member of the site, at most twice a second.

## Why the confirmation cannot be refused while the original is silent

In one history a robot reboots, and gets some address from DHCP. In the other it is cut off, and an image of its disk starts with that same address.
Every node receives the same datagrams in both, for as long as the cut lasts, whether or not the address is the former one.
Refusing in both would report `expired` for messages that a rebooted robot holds, and stall its zone. The brief requires receipts through crashes and restarts.
An operator's approval of each start from a new address would narrow the case, but stalls zones at each such reboot, and misses a copy at the same address.

The brief's robots cannot be upgraded, so both histories stay equal for them.

## The machine ID

An upgraded node hashes its firmware's serial number with its key. Under the revised rules, a robot's first registration with that ID binds the key, and the ledger refuses the registration of another machine.
The first design put 16 bits into the nonce, and registered the copy as a permanent duplicate. Each of its obstacles changed the design:

| Obstacle | Design |
|---|---|
| The nonce would get weaker, and one in 65,536 random nonces would look like an ID. | The ID ends the handshake request, where both releases ignore further bytes. |
| The verdict would need a roster format, since a receipt can register a start after lost history. | A refused machine gets no incarnation. It is never ready, and every relay already withholds such claims. |
| A start without an ID may be a downgrade or a copy. | It is accepted from the previous start's IP address, and is otherwise refused. |
| A new computer would need a new key. | An operator [confirms](k24-blocked-for-good.md) the refused machine, and its waiting messages are delivered. |

A device repeats a rejected registration at once, so its relay delays each refusal by up to 0.5 s. Only the first is committed.

**Cost.** A replaced computer, or a downgraded robot at a new address, stands still and stays `pending` until `members confirm`. A relay that restarts while its ledger is down stays `pending` for other sites.

**Not covered:**

- a robot without an ID: one of an earlier release, the C leaf, or one that can read no serial number, such as the packaged service on a PC without `machine_id_file`;
- a copy on the same machine, as in the original find, or one without an ID at the robot's IP address;
- a robot that no upgraded relay has heard since the revised rules, or since a [loss of history](#the-binding-after-a-loss-of-history) that included its binding;
- a registration through a relay of an earlier release;
- other classes than robots, which may move between hosts.

The test machine has neither firmware file, so only `machine_id_file` ran on real processes. There the zone stayed blocked for the 7 s of the wait, and was clear after `members confirm`.

## The binding after a loss of history

A running robot kept its key only until the voters lost their disks. A copy then registered, and confirmed for the paused robot.
The ledger now binds the key again when a relay [repeats the capabilities](batch15-3-robot-upgraded-before-voters.md) of the running start. For the 3 s after a resumption it delays each registration that would bind a key, because a refused copy keeps asking and came first.

**Cost.** A robot with an ID and an unbound key registers up to 3.5 s later after a first boot, a cold start or a recovery.

**Measured.** `TestRunningRobotKeepsItsKeyThroughALossOfHistory` failed without the fix, and its case of a running copy also without the delay. On seeds 1 to 30, a copy that started afterwards was always refused.
One that kept running was refused on 29. On seed 23 it registered and was detected as a duplicate, probably because it had replaced the robot's links during the delay.

**Not covered:** a robot that is off or silent after the loss, a copy without an ID that registers first, and a lost `members confirm`.

**Rejected, not built: the binding in the roster.** Earlier releases would forward it as revoked tokens, so it would break neither. But each first registration would be a new roster version, which every relay receives,
and the bindings would share the 4,096 entries of the revocations. Two rosters would need a merge rule for opposite confirmations, and a copy could still register before the lost roster arrives.

## Tests

- `TestCopyBesideItsOriginalConfirmsNothingBeforeItIsDetected`, `TestRobotThatRestartsWithoutItsLedgerConfirmsOnceThatReturns`,
  `TestCopyAtTheAddressOfARunningRobotWaitsUntilThatHasNoValidState`, `TestCopyAtTheAddressOfAnUnreportedRobotWaitsUntilThatHasNoValidState`,
  `TestCopyAtTheAddressOfARobotDoesNotClearByAMessageWhileThatMayBeFresh`; `TestCopyOfARelayConfirmsNothingBeforeItIsDetected`.
- `TestCopyOnAnotherMachineConfirmsNothingUntilAnOperatorConfirmsIt`, `TestCopyOnAnotherMachineIsReportedOnlyWhileItRuns`, `TestOnlyTheBoundMachineRegisters`, `TestDowngradedRobotRegistersFromItsAddressOrAfterAConfirmation`.
- `TestCopyOfASilentRobotConfirmsNothing`, without an ID, is an expected failure.

## Model review

A model review that did not write the argument found that it holds for a robot without an ID whose original is silent. It proposed the ID and the relay's address, which were built afterwards.

## Model review of the final argument

**The proof still holds for a robot without an ID, and for a copy on the same machine.** It does not cover a lost binding, a relay of an earlier release or other classes, where the machines do differ.
The reviewing model did not write the argument, and ran nothing for it.

## Receipts beside a running original, after the key lock

The [key lock](../decisions/key-lock.md) removed the withholding above, because 3.5 s after each restart broke P5. A copy's receipts then counted for about 3 s again.

| Option | Result |
|---|---|
| Relays withhold the claims of a start that waits for its key | Not built. Every relay that the copy reaches would need the time of the registration, also one without the site's feed. |
| The leader commits a registration at once, and holds only its answer | Chosen. Relays already drop the claims of a start without an incarnation, from senders of every site. |

The answer waits until no other start has been reported for 1.15 s, which is two reports. A start that has been off for that long, as after any reboot, adds no wait.
If the former start is still reported 0.65 s after the registration, the silence must last 2 s. A duplicate is answered after 1 s, when the relays have its roster.
A new leader answers after its first 0.5 s.

- **A displaced original was silent.** The copy replaces its links, and a released robot dials again only after 2 s. A relay now keeps the keys of a replaced link for that time, and reports a packet on it as a sighting.
  Without that, `TestCopyConfirmsNothingWhileItsDisplacedOriginalStillSends` fails.
- **One timeout of 1.5 s was too slow.** The last report of a killed start can follow its end by 0.5 s, and `TestRestartedRobotConfirmsWhileItWaitsForItsKey` failed. A registration now also brings that relay's next report forward.
- **Two copies delayed the detection** (random seed 9300059). Neither had an answer, so each registered again and superseded the other. A registration is now not even proposed while another waits beside a running start.
- **A new leader first waited 1 s.** A gateway that had restarted before a recovery then missed P5 by 0.1 s (seed 9300063).

**Cost.** A node that restarts within 1.15 s, or in a leader's first 0.5 s, is ready up to that much later. Its receipts took under 1.6 s in `TestRobotThatRestartsAtOnceConfirmsWithinTheIsolationLimit`.

**Changed check.** `TestCopyBesideItsOriginalConfirmsNothingOnceItIsDetected` is now `TestCopyBesideItsOriginalConfirmsNothing`, and no longer skips the first 4 s.

## Status

Fixed for a bound key, and beside an original that relays hear. Proved for an unbound key whose original is silent: waiting longer for it would break P5 for a restarted node.
