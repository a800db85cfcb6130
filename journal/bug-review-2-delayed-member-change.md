# REVIEW-2: a delayed copy of a finished command cleared a zone

- **Found by:** a model review of the design.
- **Symptom:** after 17,000 position updates, an old copy of `members immobilize` restored a withdrawn immobilization, and one of `members remove --off-site` removed the replacement robot.
- **Cause:** that of [ZONES-1](bug-zones-1-delayed-close.md).
- **Fix:** the same. It covers every command, rejected publishes and cancellations. A call ID without a time stays unprotected after 16,384 further commands.
- **Tests:** `TestPositionUpdatesEvictNoResultOfACommand`, `TestDelayedCopyOfAnEvictedCallIsRefused`; `TestDelayedCommandWithoutACallTimeChangesNothing` is an expected failure.

The Go client used to repeat a call without a time if its clock was behind. It now takes the `call_time` of the 410, so each of its calls has a time.

## A delay from the gateway on

A call without a time that waited in a paused gateway, or on its way to the leader, undid a later change of its member, the settings or the voters. The gateway knows when it arrived.
The ledger now keeps the ledger time of each last change, and answers 503 if the call arrived over 250 ms before it. That result is not recorded, so a client that still waits succeeds with its retry.
It costs one round trip to the leader for each change of settings or voters, and each transfer. `TestCallFromBeforeALaterChangeIsRefused` shows it.

## Why an earlier delay of a call ID without a time cannot be covered

A ledger of bounded size has the same state after two long enough histories, of which only one contained a given random ID. That ID then arrives: a delayed copy in one history, a new command in the other.
Without any ID, as from `curl`, one earlier command suffices. Refusing in both would refuse every command of such a client from then on, closures included, so no closure of it could be confirmed.
Only unbounded memory, or a time in the request, separates the two.

## Model review

A model review that did not write the argument ran nothing for it, so its proposals are untested.

**The histories are equal without an ID, but the conclusion is not proved.** Closures and publishes need not be refused. These fixes are left to try:

- Require a call time only for commands that can clear a zone or revive a key: an immobilization, a removal as off site, and the enrollment of a removed key. That breaks no promise of the brief, but needs an upgrade step for scripts.
- Keep the IDs of those commands on disk. They are rare, and no promise bounds that record. This covers a second copy, and not a delayed first one.
