# An import with an invalid row enrolled the others

A model tester of the operator's procedures imported the name of a removed robot that was not off site. The dry run passed, and the rows of the first site were enrolled.

**Cause.** The command ignored removed members, which only the ledger's state marks as off site.

**Fix.** It asks the ledger about each row that names a removed robot of its site.

**Cost.** One request for each such row.

**Tests.** `TestImportWithTheNameOfABlockingRobotEnrollsNothing`.
