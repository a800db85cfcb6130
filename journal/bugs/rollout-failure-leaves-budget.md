# A failure left the budget, and a resume ignored it

- **IDs:** record-18 and 19.
- **Found by:** a model tester who checked a record of requests. The model test found the last symptom.
- **Symptom:** A refusing canary was restarted, and the rollout completed with `max_failed` 0. A pin, an upgrade or a recovery of its site did the same.
  A resume beyond the budget sent the version to further devices. A retried device that had answered held the rollout again after a restart.
- **Cause:** The budget was computed from the claims of each device's latest start about its last message. A resume opened the stage before any check.
- **Fix:** The admission stores its failed members until a repetition, and its retried ones until they confirm that. The origin's record carries both through a recovery.
  A resume leaves the stage closed until every site concerned has reported on it, within the budget.
- **Cost:** A resume waits for a silent site. A refusal that a later start no longer makes still needs a `retry`.
- **Tests:** `TestFailureStaysInTheBudget`, `TestResumeBeyondTheBudgetAdmitsNoDevice`, `TestAnsweredRetryHoldsNoWaveAfterARestart`, `TestDeviceThatWasPinnedDuringARetryFailsAgain`
