# `if_latest` accepted a stale version

A model tester of histories found it with a sender of more than 256 subjects.

- **Cause:** A purge forgot the subject, and its absence then meant `none`.
- **Fix:** Under the revised rules a site keeps 65,536 subjects. Beyond that, a sender records that it has forgotten one, and `if_latest` on an unknown subject of that sender is a 409 from then on. Subjects that an earlier release forgot stay unknown.
- **Test:** `TestIfLatestNeverTakesAPurgedSubjectForUnused`
