# Who gets a resend

A model review, in the role of an operator, found that `messages resend` refused to run while a target was pending, omitted robots that had
failed to apply the message, and reset the retention to 1 h. Its error advised an expiry, after which a wiped robot installed the previous map.
A later wave to other sites blocked it with a 412.

## Targets

| Option | Verdict |
|---|---|
| Include unapplied targets only if some other target has applied | A guess about whether applications commit, and wrong when every one fails |
| Follow `--level` | That flag concerns the wait, and a user who omits it would get the old omission |
| An explicit scope, widest by default | Chosen. `resend_of` in the API keeps its narrow default, on which programs rely. |

A pending target may get the message and then its copy. Omitting it would make the copy `complete` while that robot lacks the content.

## Threshold

At first the copy required all of its targets. One dead scanner, which the original did not require, then kept the copy pending and failed it.

| Option | Verdict |
|---|---|
| The original's `threshold` and `require` as typed | The ledger stores neither. A count can exceed the copy's targets, and a `require` with `zone` would select other robots by now. |
| The receipts that the original still lacks | None, if it is `complete`, which is the usual reason for a resend |
| Its required targets among those of the copy, and its share of them | Chosen. If the copy goes to every required target that lacks the message and completes, the two together meet the original's threshold. |

If the original required none of the copy's targets, all are required: the copy would otherwise be `complete` without a receipt.

## Versions

The old rule, `if_latest` = the original, is safe but concerns the whole subject. The right unit is the device: a copy omits each target of a
later message with that subject and other content. In the state machine that would read archive pages while applying a command. So the gateway
reads the later messages, and sets `if_latest` to the newest that it saw: a version that arrives meanwhile rejects the copy.
That value changes once the copy exists, so the fingerprint of the idempotency key ignores it.
If a later message is purged, or has an unresolved site, its targets are unknown, and the resend is refused.

An expiry cannot take older versions with it, because stopping a bad rollout needs the old one to stay. `messages expire` warns instead.
A new version with a shorter retention than the old one has the same effect, and gets no warning.

## Changed checks

| Test | Change |
|---|---|
| `TestResendReachesOnlyTheDevicesThatMissedAPatch` | It no longer expects a refusal while targets are pending, and asks for the scope `undelivered`. `TestResendReachesPendingAndUnappliedTargetsWithTheOriginalRetention` has the new rule. |
| `TestResendNeverFollowsANewerVersionOrReplacesAClosure` | Its newer version had the same content, which is now allowed. It publishes other content, and still expects the 412. |
| `TestResendReachesOnlyTheDevicesThatMissedAPatch`, again | Its original has `--threshold 1`, which the copy now keeps. It passes `--threshold all`, and still expects 2 of 2 deliveries. |
