# A recovered message reaches some devices only as a gap (K15, open)

The developers had documented it, and a model tester of histories showed it. A forced recovery commits message B of a deposed leader, after a device has received the lost message C of its successor.
That device gets a gap notice, and stays `pending`. No receipt is false.

| Option | Why it was not built |
|---|---|
| Offer B under its ID | B precedes C in its sender's order. A v1 device takes no serial behind its position, and cannot be upgraded. |
| Publish B again in the new epoch | The application would get B after C. An older "open" would then follow a "close" that it has acted on, and devices that have B would get it twice. |
| Drop the uncommitted tail | The survivor cannot tell it from entries that the lost voters had committed and confirmed. |

**Failed attempt.** A relay offered B in place of the gap, with its sequence in the new epoch. All 4 cases of `TestReceiptFromALostHistoryDoesNotConfirmTheRecoveredTail` then failed,
because the robot held B, after C, under an ID that no publish had returned. Its receipt names that ID, so it cannot confirm B either. It was undone.

Only the sender knows whether B is still valid, so it must publish it again. The early expiry of messages with unresolved sites likewise [prevents a false receipt](unresolved-sites.md).

## Model review

A model review that did not write the argument read the code, and ran nothing. The fixes are untested.

**The argument holds for the gap.** Once a device has handled C, delivering B breaks the order, and the survivor cannot know that B was uncommitted.

**It does not cover the early expiry.** A false receipt is prevented by ignoring claims; reporting `expired` before the retention ends is not needed for that.
Let `expireLateTargets` in `ledger/history.go` mark those deliveries so that they take no further receipt, and leave them `pending` until their retention ends.
Cost: a flag in the snapshot, under the revised rules, and their payloads stay that long. The outcome can still be `failed` with `history_lost` at once.
