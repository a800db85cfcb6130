# t-runbooks-7: no alert for a failed safety message (open)

- **Found by:** a model tester of the operator's procedures.
- **Symptom:** one required robot refused a `safety` message, and another was silent. `KernwickSafetyMessagePending` never fired. The sender saw `failed`, and a zone's closure has its own alert.
- **Cause:** the statistics count messages whose outcome is pending, and no metric counts failed ones.
- **Failed attempt:** the statistics also counted a failed message with a pending required target. The expected failure passed, but the count fell to 0 once the message was archived, so the alert would end while the robot is silent.
  A page's summary knows only outcomes, and a later receipt of a failed message does not update it. The attempt also changed the documented meaning of `kernwick_pending_messages`.
- **Test:** `TestStatisticsCountAFailedMessageWithAPendingTarget` is the expected failure.

## Status

Open. What remains is a metric and an alert for failed messages. That is a new feature, and was left out.
