# `sites add` deleted the keys of a site that it had added

A model tester of the fixes of the client found it. The first response was lost, and a gateway of another site answered the copy with a final 409.

- **Cause:** Each gateway sends a new site to its own site's ledger, so one ledger's rejection says nothing about a copy in another.
- **Fix:** Such a rejection is never final. After a lost response the outcome is then unknown, and the command keeps the keys.
- **Test:** `TestRejectionOfANewSiteIsNeverFinal`
