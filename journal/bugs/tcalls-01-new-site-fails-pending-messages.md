# tcalls-01: a new site failed the pending messages of a restored site

- **Found by:** a model tester, on real processes. 0.4.0 does not have it.
- **Symptom:** a fleet with one site was restored and resumed. After a later `sites add`, a pending message to `class=scanner` was `failed` with `roster_outdated`, although its only target confirmed it.
- **Cause:** since the [fix of operations2-1](operations2-1-unknown-site.md#fix-in-050), every such message fails once a second site is known. The ledger took a site that it had just added for one that it had forgotten.
- **Fix:** the ledger counts the sites that it adds after the loss of its log, and only a further one fails these messages. The export has the count.
- **Cost:** one integer. A message that is pending from before the second site still fails if another site adds a third, since gossip does not show that site's age.
- **Test:** `TestOnlyAForgottenSiteFailsTheMessagesOfASoleSite`.
