# REVIEW-2: a delayed copy of a finished command cleared a zone

- **Found by:** a model review of the design.
- **Symptom:** after 17,000 position updates, an old copy of `members immobilize` restored a withdrawn immobilization, and one of `members remove --off-site` removed the replacement robot.
- **Cause:** that of [ZONES-1](zones-1-delayed-close.md).
- **Fix:** the same. It covers every command, rejected publishes and cancellations. A call ID without a time is protected only until its result is evicted.
- **Tests:** `TestPositionUpdatesEvictNoResultOfACommand`, `TestDelayedCopyOfAnEvictedCallIsRefused`.

The Go client used to repeat a call without a time if its clock was behind. It now takes the `call_time` of the 410, so each of its calls has a time.

## A delay from the gateway on

A call without a time that waited in a paused gateway, or on its way to the leader, undid a later change of its member, the settings or the voters. The gateway knows when it arrived.
The ledger now keeps the ledger time of each last change, and answers 503 if the call arrived over 250 ms before it. That result is not recorded, so a client that still waits succeeds with its retry.
It costs one round trip to the leader for each change of settings or voters, and each transfer. `TestCallFromBeforeALaterChangeIsRefused` shows it.

## Why an earlier delay of a call ID without a time cannot be covered

A ledger of bounded size has the same state after two long enough histories, of which only one contained a given random ID. That ID then arrives: a delayed copy in one history, a new command in the other.
Without any ID, as from `curl`, one earlier command suffices. Refusing in both would refuse every command of such a client from then on, closures included, so no closure of it could be confirmed.
Only unbounded memory, or a time in the request, separates the two.

## Proposals of a model review

A model review noted that closures and publishes need not be refused, but only commands that can clear a zone or revive a key. A developer weighed these options, and built the first and a bounded form of the last.

| Option | Result |
|---|---|
| Date calls by the ledger | [Built](clientfixes-1-delayed-transfer.md#fourth-fix-the-ledgers-time-instead-of-wall-clocks). It covers every client that sends the header. |
| Require that header for those commands | It is the only complete fix, because a delayed first copy equals a new call. But no released client could then immobilize a robot or remove a stolen key, so a silent robot would stall its zone. |
| Refuse them only soon after a contrary change | A longer delay still passes. A robot has usually just moved when it fails, so its immobilization would be refused when it is needed. |
| Answer the first such call with 503, and accept its repetition | A client that retries has left a copy for each gateway, and the second delayed copy would pass. One that does not retry is protected, but fails in plain use. |
| Keep their IDs for good | It covers only a second copy that is delayed past 16,384 commands, and not a first one. The record has no bound, since a script may renew immobilizations, and a bound would end in refusing them. |

## Keeping the results of undated calls

- **Fix:** under the revised rules, undated immobilizations have their own 16,384 results, and so have undated enrollments, removals and confirmations. No other command evicts them.
- **Cost:** up to 32,768 more results. They have their own array in the snapshot, because the other classes can fill the decoder's limit.
- **Tests:** `TestDelayedCommandWithoutACallTimeChangesNothing`, which was the expected failure, and `TestOtherCommandsEvictNoResultOfAnUndatedEnrollmentOrRemoval`.
- **Failed attempt:** evicting none, and refusing undated calls once their class is full. That stops every second copy. But the 16,384th renewal in `TestUndatedImmobilizationsEvictNoResultOfAWithdrawnOne` was refused,
  as every later undated immobilization would be. A released client that renews one each minute would get there in 12 days, and a silent robot would then stall its zone. That test is the expected failure.

## Model review

**The proof holds for a delayed first copy,** which equals a new call. For a second copy it needs the bound on the ledger's size. Refusing both breaks released clients, and no promise of the brief.
The reviewing model did not write the argument, and ran nothing for it.

## Status

Fixed for clients that send `Kernwick-Ledger-Times`. For others, a second copy needs 16,384 further undated calls of its own class. For that and for a delayed first copy, proved that no complete fix keeps released clients working.
Fixes left to try: requiring the header, with an upgrade step for every client; the 503, which only narrows the trigger.
