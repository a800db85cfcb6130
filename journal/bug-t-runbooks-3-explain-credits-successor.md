# t-runbooks-3: `audit explain` credited a receipt to the successor of a name

- **Found by:** a model tester of the operator's procedures.
- **Symptom:** a robot was removed, and its name enrolled again. The new robot, which never ran, had the removed one's time under CONFIRMED. Its status was right.
- **Cause:** exported events name members, and the command joined receipts and decision by name.
- **Fix:** it also exports the enrollments between the publish and the decision. Such a robot is no target, and gets no times. That costs a second export.
- **Limit:** a token that is limited to some senders may not read enrollments, and a wall clock that jumps can hide one. The times then remain, beside the right status.
- **Test:** `TestAuditExplainCreditsNoReceiptToTheSuccessorOfAName`. The tester's script passes.
