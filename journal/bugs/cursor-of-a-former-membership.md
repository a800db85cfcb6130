# A transferred robot applied a message that it never got, and lost others silently (clients-07 and 08)

A model tester of the connectors found both with `receive`, which keeps its directory through a transfer.

**Cause.** Nothing in a cursor showed which membership its ranges described.

**Fix.** [Cursors name their membership](../decisions/cursor-membership.md). That entry has the limits. Each element grows by 9 bytes.

**Tests.** `TestCursorOfAFormerMembershipConfirmsNothingAndGetsANotice`, `TestOneNoticeReachesTheFirstStoredEntryOfThePresentMembership`, `TestEveryConnectorGetsEachMessageOnce`.
