# A further optional target failed a message

- **Found by:** a model tester of the clearance fixes. No release had the bug.
- **Symptom:** a message from a cut-off site was `failed` with `roster_outdated`, although all required targets were right and had confirmed it.
- **Cause:** an answer with a further optional target ended the [verification](history-2-outdated-roster.md) for all sites, so a site that answered later could no longer verify its required targets.
- **Fix:** only the answering site is marked as outdated. It stays in `unverified_sites` and is not asked again. The verification ends when every site has answered.
- **Cost:** one byte of a verification in a snapshot has a third value. No release stores verifications.
- **Test:** `TestFurtherOptionalTargetDoesNotEndTheVerificationOfOtherSites`, for recent and archived messages.
