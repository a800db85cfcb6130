# A withdrawn enrollment had no name in the audit log

- **Found by:** a model tester of the operator's tools.
- **Symptom:** After two sites enrolled one name at once, the log had an `enroll` of `a#5` and a `remove` without a member.
- **Cause:** A withdrawal erases the roster's entry, and the event looked the name up afterwards.
- **Fix:** Under the [revised rules](../decisions/revised-rules.md) the `remove` has the member's index, and the ledger keeps the name for exports. A first fix put the name only in the `detail`, and the tester's script still failed.
- **Cost:** None. `--member` does not select these two events, since the name never was a member of that site.
- **Tests:** `TestWithdrawnEnrollmentKeepsItsNameInTheAuditLog`
