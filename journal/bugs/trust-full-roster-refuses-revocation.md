# A full roster refused a revocation (limits-04)

A model tester enrolled members until the roster had 960 KiB. `tokens revoke` then got 507, and the token stayed valid.

**Cause.** Revocations shared that limit without a reserve. So did a rotation, and the repetition of a lost history's revocations.

**Fix.** Withdrawals have [room beyond it](../decisions/forward-trust.md#room-for-withdrawals), with a reserve for each recorded token. If the gateway's own site has no room, the site with the record commits the revocation.
A change that does not enlarge the roster is always accepted.

**Cost.** 37 bytes of the roster for each recorded token.

**Tests.** `TestFullRosterStillWithdrawsTrust`, `TestFullTableOfRevocationsHasRoomForEachRecordedToken`
