# limits-3: three checks ignored a call's alternate nonce

- **Found by:** a model review of [batch10-4's fix](batch10-4-first-release-nonces.md). Unit tests and a simulated fleet showed it.
- **Symptom:** the copy of a call that was executed under the first release's nonce was not recognized. An enrollment got a 409 after its member's transfer, and a publish without a key got a 429 during an overload.
  The copy of a removal could exclude a voter that had since taken the name, for 15 s.
- **Cause:** these checks precede the log, and looked up only one nonce.
- **Fix:** the API sends both nonces with the lookup of an enrollment and with `ExcludeVoter`. Admission also looks up the alternate nonce and the alias. No entry changes its effect.
- **Cost:** a second lookup for a publish without a key that has to wait.
- **Tests:** `TestEnrollmentBeforeTheUpgradeIsRecognizedByItsCopy`, `TestCopyWithTheOtherNonceIsReplayedDuringAnOverload`, `TestCopyOfAnExecutedRemovalExcludesNoVoter`.

## Status

Fixed. Fixes left to try: none known.
