# One site of 20,000 devices kept every site from starting (limits-03)

- **Found by:** a model tester of the limits, on real processes.
- **Symptom:** `init` accepted the fleet. Another, small site then never served, and logged `cannot import a roster`.
- **Cause:** Each ledger imports every roster in one log entry of 1 MiB before its first epoch, and `init` did not check that size.
- **Fix:** `init` applies the check of an enrollment, and writes nothing. A site still ends at about 16,000 members ([limits-04](limits-open.md)).
- **Test:** `TestSiteWhoseRosterExceedsALogEntryIsRefused`
