# The receipt of a removed member completes a message (checks-1)

- **Found by:** the [ninth model review](../reviews/changed-checks.md#ninth-model-review-since-852b700) of changed checks, in the simulator. It was not run on real processes.
- **Symptom:** a cut-off site removes a robot that reaches only its fallback gateways. Another site then publishes to the site's robots with `threshold=1`. The removed robot confirms, and the message is `complete`, although no member has it.
- **Cause:** a regression of `06eb5b6`, a fix of [HISTORY-2](history-2-outdated-roster.md). `countVerifiedRequired` counted the receipts of an unverified site unless a selector used labels. But a member also ceases to match when it is removed.
- **Fix:** no receipt of an unverified site counts. The same mistake was in two more places, for counts and percentages. A list of names did not wait for the silent site at all.
  And that site's late answer verified the message, so the removed member's receipt counted from then on. Such an answer now leaves the site unverified for good.
- **Cost:** a count that needs the receipts of a site without a quorum waits for its ledger. The answer does not date a removal, so the message fails with `roster_outdated` if it needs a member that confirmed and was then removed before the answer. Verified sites can still meet a count alone.
- **Regression:** a model tester of the fix showed that a mere enrollment in the silent site then failed a count that was met. A further member no longer contradicts a count (`TestEnrollmentInASilentSiteDoesNotFailACountThatIsMet`).
- **Second fix:** that failure also hit a count which the site's other members met, as in random seed 7200578. The answer now leaves out only the receipts of the members that it lacks, at both levels.
  A percentage keeps the number that the frozen targets need, which is never too low unless the answer has a further required member. That still fails it.
  Such a message now stays `pending` while the others can meet it, and lists the site as unverified until they have. The seed had two violations before, and has none.
- **Changed checks:** `TestReceiptOfARemovedMemberMeetsNoPartialThreshold` and `TestReceiptOfAFormerMatchCannotMeetAPartialThreshold` expect `pending` while the others can meet the threshold, and `failed` once they cannot.
- **Tests:** `TestReceiptOfAMemberRemovedBeforeThePublishMeetsNoCount`, `TestReceiptOfARemovedMemberMeetsNoPartialThreshold`, `TestRemovalInASilentSiteDoesNotFailAThresholdThatTheOthersMeet`, `TestRemovalInOneSilentSiteDoesNotEndTheWaitForAnother`.

## Status

Fixed. Fixes left to try: none known.
