# A second import deleted the keys of an unfinished one

A model tester of the operator's procedures ran an import whose outcome was unknown, and then one for another site. The first committed later. Its repetition succeeded, and wrote no credentials.

**Cause.** The seed was kept only for members that a roster already had.

**Fix.** `staging/requested.txt` lists each key before its request. The seed stays until the rosters have all of those members, and each has its directory. A transfer refuses a member whose import is unfinished.
`members enroll` had the same fault: it now keeps a generated key in the node directory until the credentials have it.

**Cost.** An abandoned import leaves the seed, from which later imports' keys derive too, until the operator deletes `staging`.

**Tests.** `TestImportWithUnknownOutcomeKeepsItsKeysDuringOtherCommands`, `TestEnrollmentWithUnknownOutcomeKeepsItsKey`.
