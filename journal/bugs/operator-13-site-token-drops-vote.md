# A site's token removed another site's voter

A model tester of the operator's tools ran `gateways replace` with a token for one site. The command succeeded, and a borrowing site had two voters.

**Cause.** The command moves the votes of the sites that the token can list, and the removal checked no other.

**Fix.** The API refuses the removal with 403 unless the token covers each site for which the gateway votes. A repetition with such a token completes the replacement.

**Cost.** None.

**Tests.** `TestSiteTokenRemovesNoVoterOfAnotherSite`.
