# A second import deleted the keys of an unfinished one

A model tester of the operator's procedures ran an import whose outcome was unknown, and then one for another site. The first committed later. Its repetition succeeded, and wrote no credentials.

**Cause.** The seed was kept only for members that a roster already had.

**Fix.** `staging/pending.keys` holds each key from before its request until its member has a directory. A seed is only read, if the second release left one. A transfer refuses a member whose import is unfinished.
`members enroll` had the same fault: it now keeps a generated key in the node directory until the credentials have it.

**Cost.** An abandoned import leaves its own unused keys in `staging`. [A first fix](clientfixes-4-retained-seed.md) left the seed.

**Tests.** `TestImportWithUnknownOutcomeKeepsItsKeysDuringOtherCommands`, `TestEnrollmentWithUnknownOutcomeKeepsItsKey`.

**Open.** A repeated enrollment now has the same key, so a copy of the first request that arrives after the member was removed again re-enrolls that key ([the open part of another bug](clientfixes-1-delayed-transfer.md)).
