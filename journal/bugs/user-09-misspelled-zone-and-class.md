# A misspelled zone was clear, and a misspelled class kept its guarantee (user-09, user-11)

- **Found by:** a model tester who followed the manual.
- **Symptoms:** `Storage` could be declared beside `storage`, and was clear at once. `sites settings --class robots --no-stop-guarantee` exited with 0 and withdrew nothing.
- **Causes:** only classes and labels were compared without their letter case. A withdrawal for any name is an empty change.
- **Fixes:** `init`, `sites add` and `sites add-zones` refuse such a zone; an existing pair stays. The command fails if none of its sites declares the class, before or after the change, or has a member of it.
- **Cost:** the repetition of a withdrawal for a class without members now fails.
- **Tests:** `TestZoneThatDiffersOnlyInLetterCaseIsRefused`, `TestNewSiteRefusesZonesThatDifferOnlyInLetterCase`, `TestWithdrawalForAnUnknownClassFails`.
