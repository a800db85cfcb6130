# The example door stayed unlocked beyond an immobilization (tclients-06)

- **Found by:** a model tester of the clients.
- **Symptom:** the controller hung just before an immobilization ended, and its lock's deadline was 400 ms after the ledger's "not clear".
- **Cause:** only streams carried the validity, so the example gave each single read 1 s.
- **Fix:** a clear answer without `wait` has `valid_for_ms`, counted from the request, and the example uses it.
- **Cost:** the example stays locked with a gateway of 0.4.0.
- **Test:** `TestDeadlineDoesNotOutlastAnImmobilization`.
