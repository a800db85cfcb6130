# Restored former voters began a second history

A model tester of the operator's tools restored the node directories of three former voters while the current ones ran. Messages that they accepted were later unknown.

**Cause.** [The wait for a newer roster](k1-former-sole-voter.md) applied only to a sole voter and to mostly empty logs.

**Fix.** It also applies if the files of any voter are a copy. **Cost.** Such a cold start begins 2 s after the process at the earliest.

**Test.** `TestColdStartFromCopiedFilesWaitsForANewerRoster`.
