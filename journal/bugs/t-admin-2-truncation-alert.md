# t-admin-2: the truncation alert outlived a raised `max_audit_size`

- **Found by:** a model tester of the operator's tools.
- **Symptom:** after the limit was raised as advised, `sites` and `kernwick_audit_truncated` still reported it, until a file expired.
- **Cause:** one marker file stood for both "events are missing" and "the limit deletes events".
- **Fix:** the marker holds the limit that last deleted a file. Under a higher one the alert ends, and exports still report the gap.
  The empty marker of an earlier release counts as the log's size plus 8 MiB.
- **Test:** `TestRaisedDiskBoundEndsTheAlertButNotTheGap`.
