# t-runbooks-3: `audit explain` credited a receipt to the successor of a name

- **Found by:** a model tester of the operator's procedures.
- **Symptom:** a robot was removed, and its name enrolled again. The new robot, which never ran, had the removed one's time under CONFIRMED. Its status was right.
- **Cause:** exported events name members, and the command joined receipts and decision by name.
- **Fix:** it also exports the removals and enrollments between the publish and the decision. A name with both is no target, and gets no times. That costs a second export.
- **Regression (t-b20-4):** at first an enrollment sufficed, so a repeated one erased a real receipt, as a model tester of the fix showed.
- **Limit:** a token that is limited to some senders may not read enrollments, and a wall clock that jumps can hide one. The times then remain, beside the right status.
- **Test:** `TestAuditExplainCreditsNoReceiptToTheSuccessorOfAName`. The tester's script passes.
