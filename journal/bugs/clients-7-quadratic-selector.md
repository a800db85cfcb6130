# One long selector stopped a ledger for 25 s

A model tester of the clients found it with 9,000 requirements and 60 sites.

- **Cause:** `checkName` evaluated all requirements for each zone and site.
- **Fix:** The allowed sites are computed once. Closures then waited at most 0.07 s.
- **Test:** `TestCheckNamesIsLinearInTheRequirementCount`
