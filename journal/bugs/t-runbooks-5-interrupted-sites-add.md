# t-runbooks-5: an interrupted `sites add` could not be repeated

- **Found by:** a model tester of the operator's procedures.
- **Symptom:** SIGHUP ended the command while it wrote the nodes. Each repetition said that a directory "already holds a node".
- **Cause:** the file that marks an attempt was written after the nodes, so their keys looked like those of live nodes.
- **Fix:** the roster is first written as `unsent.SITE.bin`, and renamed before the request. A repetition that finds that file deletes the credentials that have its keys or are empty.
- **Regression (t-b21-2):** a model tester of the fix repeated the command while the first one still wrote. Each deleted the other's keys, and the site was added without any. The command now holds the fleet directory's lock.
- **Test:** `TestSiteAdditionThatIsKilledBeforeItsRequestIsRepeatable`. The tester's script passes.

The command reads the rosters before it takes the lock. A model tester saw two overlapping additions leave each new site out of the other's rosters file, with no wrong answer.
