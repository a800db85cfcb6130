# tupgrade-01, 02, 03, 05, 07, 09: what the first fixes of the audit log and the removal got wrong

A model tester found these on real processes, in the fixes of user-03, operator-06 and ledger-06. None was in a release.

| ID | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| 02 | `audit explain` called a robot `confirmed` that entered without the closure | That was the default for a robot that the decision does not list | It says only that the robot was reported, and whether it then blocked | `TestAuditExplainCreditsNoReceiptToARobotThatEntersAndDropsOneThatIsOffSite` |
| 07 | It listed a robot that was removed as off site | It followed only positions | It follows those removals too | The same |
| 01 | It printed nothing without a quorum | The robot classes need a quorum | Without one it follows every member | `TestAuditExplainsAZoneWithoutAQuorum` |
| 09 | A backup lacked every event, without a warning | A gap before the first event counted as pruning | Every gap is reported, and a leading one with its end | `TestCompleterReportsEventsThatAreMissingAtTheStart` |
| 05 | An export just after a removal exited with 0, and lacked most outcomes | Only the backup waited for the steps | An export that can select those events waits too | `TestExportWaitsForTheEventsOfARemoval` |
| 03 | The refusals of a member that its site had lost named its index | The former name applied only through the event of the replacement | It applies to the receipts of every message that targeted that member | `TestLateRefusalOfALostMemberHasItsName` |

A backup with a gap still exits with 0. Otherwise one voter that is down would block the backups of every site that has pruned its log.
