# REVIEW-2: a delayed copy of a finished command cleared a zone

- **Found by:** a model review of the design.
- **Symptom:** after 17,000 position updates, an old copy of `members immobilize` restored a withdrawn immobilization, and one of `members remove --off-site` removed the replacement robot.
- **Cause:** that of [ZONES-1](bug-zones-1-delayed-close.md).
- **Fix:** the same. It covers every command, rejected publishes and cancellations. A call ID without a time stays unprotected after 16,384 further commands.
- **Tests:** `TestPositionUpdatesEvictNoResultOfACommand`, `TestDelayedCopyOfAnEvictedCallIsRefused`; `TestDelayedCommandWithoutACallTimeChangesNothing` is an expected failure.
