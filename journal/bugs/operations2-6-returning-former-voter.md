# A former voter beside two wiped ones forked the ledger

A model tester of the operator's tools moved the votes while one voter was down, and started it with its disk beside the other two former voters, whose disks were empty. All gateways then used their second history.

**Cause.** Only a coordinator with an empty log waited for a newer roster, and a cold start ignored the roster's voters.

**Fix.** The rules of [K1](k1-former-sole-voter.md) apply whenever most logs are empty, whoever coordinates.

**Cost.** Such a cold start begins 2 s after the process at the earliest, and waits for new voters that the roster names.

**Tests.** `TestFormerVoterBesideEmptyDisksResumesNothing`, `TestHistoryOfFormerVotersEndsOnceTheyReachTheVoters`.
