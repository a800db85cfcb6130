# A rejected import kept the seed of every later key

A model tester of the fixes had one import rejected, imported another device, and deleted its key from the fleet directory. That key stayed derivable, and `members transfer` refused the device as unfinished.

**Cause.** The first fix of [PROCEDURES-4](procedures-4-second-import-deletes-keys.md) kept one seed until every requested name was in a roster.

**Fix.** Each key is random, is stored by itself, and is deleted once its member has a directory. Forgetting the names of a rejected request was not enough: an abandoned import with an unknown outcome would have had the same effect.

**Cost.** None. **Test.** `TestAbandonedImportKeepsNoLaterKey`.
