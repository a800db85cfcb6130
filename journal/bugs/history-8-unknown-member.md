# A cut-off gateway denied a new member or site

Model testers of histories and of the clients found it (HISTORY-8, CLIENTS-11): a definite 404 for a member or a site that was added during a partition.

- **Cause:** A gossiped roster was taken as proof of an absence.
- **Fix:** The gateway first asks the ledgers for their roster versions and site counts. While a site is silent, a mistyped name therefore gets a 503, and an audit export starts 1.2 s later.
- **A gap in the first fix:** A second model tester removed a bare name, and got 200 for a removed namesake while the current member stayed in a cut-off site. Such a name now needs current rosters too; `SITE/NAME` does not.
- **A second gap:** A third model tester listed messages with `peer=` just after an enrollment, and got 422 from another site. That rejection needs current rosters too, and a ledger that lacks the member counts as unreachable.
- **A third gap:** A model developer followed a lead and published to a zone that another site had just declared. The result was a final 422, even without a partition. Under the revised rules, the ledger rejects a zone or site only if the answers of the sites that could have added it match its rosters. A newer answer gives a 503. A silent site gives a 409, also for a mistyped name, because a 503 would hold the sender's later messages. Batch enrollments and transfers checked zones on a gossiped roster too, and now refresh it.
- **Tests:** `TestOnlyCurrentRostersProveThatASelectorHasAnUnknownName`, `TestOnlyACurrentRosterProvesThatAZoneOfAnEnrollmentIsUndeclared`, `TestLedgerWithoutThePeerOfAListProvesNoAbsence`, `TestOnlyCurrentRostersProveThatASiteOrMemberIsUnknown`, `TestBareNameOfARemovedMemberNeedsCurrentRosters`
