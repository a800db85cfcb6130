# Assignments and rollouts showed other sites' names (ttrust-03)

A model tester read the name of a robot of site b in `artifacts list` and `rollouts list`, with a token for site a. The events of the same changes were redacted.

**Cause.** Those answers copied the stored selectors and waves. The 403 for a change of one repeated its selector too.

**Fix.** They use the redaction of events, unless the token could have made the assignment itself.

**Cost.** Such a token reads `(redacted)` in place of those selectors.

**Test.** `TestTokenForOneSiteReadsNoAssignmentWithOtherNames`
