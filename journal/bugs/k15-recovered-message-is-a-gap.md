# A recovered message reaches some devices only as a gap (K15, partly fixed)

The developers had documented it, and a model tester of histories showed it. A forced recovery commits message B of a deposed leader, after a device has received the lost message C of its successor.
That device gets a gap notice, and stays `pending`. No receipt is false.

| Option | Why it was not built |
|---|---|
| Offer B under its ID | B precedes C in its sender's order. A v1 device takes no serial behind its position, and cannot be upgraded. |
| Publish B again in the new epoch | The application would get B after C. An older "open" would then follow a "close" that it has acted on, and devices that have B would get it twice. |
| Drop the uncommitted tail | The survivor cannot tell it from entries that the lost voters had committed and confirmed. |

**Failed attempt.** A relay offered B in place of the gap, with its sequence in the new epoch. All 4 cases of `TestReceiptFromALostHistoryDoesNotConfirmTheRecoveredTail` then failed,
because the robot held B, after C, under an ID that no publish had returned. Its receipt names that ID, so it cannot confirm B either. It was undone.

Only the sender knows whether B is still valid, so it must publish it again.

## Model review

A model review that did not write the argument read the code, and ran nothing.

**The argument holds for the gap.** Once a device has handled C, delivering B breaks the order, and the survivor cannot know that B was uncommitted.

A second look found no other design. A survivor that led B's term knows that it never acknowledged B, but its successor may have committed B, answered a repetition, and delivered it.
Dropping B would then lose a confirmed message whose last copy is at hand. Waiting for the devices' positions before deciding would make a recovery wait for every absent device.
The script `k15` passes only if the robot gets B after C. A sender that has cancelled B before it published C, as the Go client does, must never see that.

## Fixed: the early expiry

The same review showed that the argument does not cover it. After lost history, a message that had been [accepted with an unresolved site](../decisions/unresolved-sites.md), and was pending in another site, expired at once, for the own site's targets too.

- **Cause:** The lost history may have frozen it without a device, whose claims then span it. Expiry was the means to ignore those claims. They still counted as late receipts, which a resend omits.
- **Fix:** Under the revised rules the message keeps its retention. The ledger ignores the claims of its unconfirmed targets in other sites, also after the expiry. If the threshold needs them, it fails at once with `history_lost`.
- **Cost:** Those targets get the message, but stay `pending` and end as `refused(expired)`, so a resend gives it to them again.
- **Test:** `TestLateFrozenMessageKeepsItsRetentionAfterLostHistory`

## Second model review

A model review that did not write the arguments tried to refute them.

**The second look holds too.** The survivor has the same log whether or not its successor committed B. Dropping B can lose it silently, offering it breaks the order,
and waiting for absent devices lets a cut-off peer delay healthy ones. `pending` and then `expired` is an answer that the brief permits. No fix is left to try.

## Status

The early expiry is fixed. The gap is proved, and an attempt failed. In one history the lost voters committed B and confirmed it to its sender, and in the other they replaced it with C. The survivor has the same log in both.
Dropping B loses an accepted message in the first, offering it after C breaks the order in the second, and waiting for every device lets a cut-off one delay the others.

Fixes left to try: none known.
