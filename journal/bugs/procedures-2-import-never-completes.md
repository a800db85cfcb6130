# An import never wrote its directories

A model tester of the operator's procedures imported the name of a removed robot whose directory lacked only `credentials.pem`. Every row was enrolled, and each repetition failed with `file exists`.

**Cause.** The check looked at one file, but the rename needed an absent directory.

**Fix.** The files move into an existing directory one at a time, the credentials last.

**Cost.** None.

**Tests.** `TestImportReplacesADirectoryWithoutCredentials`. `TestRepeatedImportRecoversTheKeysOfAnInterruptedOne` used this bug as its fault, and now blocks `node.yaml` instead.
