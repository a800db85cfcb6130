# A recovered message reaches some devices only as a gap (K15, open)

The developers had documented it, and a model tester of histories showed it. A forced recovery commits message B of a deposed leader, after a device has received the lost message C of its successor.
That device gets a gap notice, and stays `pending`. No receipt is false.

| Option | Why it was not built |
|---|---|
| Offer B under its ID | B precedes C in its sender's order. A v1 device takes no serial behind its position, and cannot be upgraded. |
| Publish B again in the new epoch | The application would get B after C. An older "open" would then follow a "close" that it has acted on, and devices that have B would get it twice. |
| Drop the uncommitted tail | The survivor cannot tell it from entries that the lost voters had committed and confirmed. |

Only the sender knows whether B is still valid, so it must publish it again. The early expiry of messages with unresolved sites likewise [prevents a false receipt](unresolved-sites.md).
