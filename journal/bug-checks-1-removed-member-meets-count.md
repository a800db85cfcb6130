# The receipt of a removed member completes a message (checks-1, open)

- **Found by:** the [ninth model review](changed-checks.md#ninth-model-review-since-852b700) of changed checks, in the simulator. It was not run on real processes.
- **Symptom:** a cut-off site removes a robot that reaches only its fallback gateways. Another site then publishes to the site's robots with `threshold=1`. The removed robot confirms, and the message is `complete`, although no member has it.
- **Cause:** a regression of `06eb5b6`, a fix of [HISTORY-2](bug-history-2-outdated-roster.md). `countVerifiedRequired` counts the receipts of an unverified site unless a selector uses labels. But a member also ceases to match when it is removed.
- **Fix:** none was tried. Counting no receipt of an unverified site would restore the earlier answer. A count that needs such receipts would again wait for that site.
- **Test:** `TestReceiptOfAMemberRemovedBeforeThePublishMeetsNoCount` is an expected failure. It shows the symptom at `06eb5b6`, and not at its parent.
