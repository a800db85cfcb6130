# t-runbooks-7: no alert for a failed safety message

- **Found by:** a model tester of the operator's procedures.
- **Symptom:** one required robot refused a `safety` message, and another was silent. `KernwickSafetyMessagePending` never fired. The sender saw `failed`, and a zone's closure has its own alert.
- **Cause:** the statistics count messages whose outcome is pending, and no metric counts failed ones.
- **Failed attempt:** the statistics also counted a failed message with a pending required target. The expected failure passed, but the count fell to 0 once the message was archived, so the alert would end while the robot is silent.
  A page's summary knows only outcomes, and a later receipt of a failed message does not update it. The attempt also changed the documented meaning of `kernwick_pending_messages`.
- **Fix:** the ledger keeps the time of the last failure of each priority, where it records the outcome's audit event, so archiving and failovers do not change it. `KernwickSafetyMessageFailed` fires for 15 minutes after it.
  The alert announces the failure. It does not last for as long as another target stays silent.
- **Test:** `TestStatisticsHaveTheTimeOfTheLastFailure`, and a case of `TestAlertRules`. They replace the expected failure, which asked for the count of the failed attempt.
