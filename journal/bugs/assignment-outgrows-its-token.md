# An assignment reached a site outside its token

- **ID:** operator-05.
- **Found by:** a model tester of the operator's tools.
- **Symptom:** A token for site a assigned a map to `class=robot`. The robots of a site that was added later got it, and the token could no longer remove the assignment.
- **Cause:** The gateway checked the selector against the sites of that moment, and the selector stays live.
- **Fix:** The gateway appends `site in (...)` with the token's sites to the selector of an assignment, a rollout or a resend, unless it names only such sites.
  A new field would have been ignored by sites of 0.4.0, and a 403 would have broken every such token in a fleet of one site.
- **Cost:** `to` is answered in its longer form. Assignments that 0.4.0 has stored have no record of their token, and keep their selector.
- **Test:** `TestAssignmentAndRolloutKeepTheScopeOfTheirToken`
