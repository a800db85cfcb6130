# t-runbooks-7: no alert for a failed safety message (open)

- **Found by:** a model tester of the operator's procedures.
- **Symptom:** one required robot refused a `safety` message, and another was silent. `KernwickSafetyMessagePending` never fired. The sender saw `failed`, and a zone's closure has its own alert.
- **Cause:** the statistics count messages whose outcome is pending, and no metric counts failed ones.
- **Test:** `TestStatisticsCountAFailedMessageWithAPendingTarget` is the expected failure.

## Status

Open, and no fix was tried. Fixes left to try: count a message while a required target is pending. The stored summaries of archived pages have the same count, so that changes a format.
