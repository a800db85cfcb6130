# A message stayed pending although refusals had made its threshold unreachable

- **Found by:** the rule `outcome` of `tools/fault-check`, in 1 of 77,429 statuses of a run of the profile `load`.
- **Symptom:** a message with the threshold 51% had 3 required targets, 2 refusals and an unverified site. Its outcome was `pending` instead of `failed`,
  which lasts until that site answers or the message expires. No message became `complete` falsely.
- **Cause:** `GetOutcome` assumed that the answer of a site can add required targets, which make up for a refusal. That holds for an unresolved site.
  The targets in an [unverified](history-2-outdated-roster.md) one are already frozen.
- **Wrong guess:** that the checker was too strict. It follows the manual, and is unchanged.
- **Fix:** during a verification, a message fails as soon as refusals leave fewer required targets than its threshold.
- **Test:** `TestRefusalsFailAPartialThresholdBeforeTheVerification`, for a count and a percentage, and for recent and archived messages.
