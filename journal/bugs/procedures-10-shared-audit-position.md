# Returned voters hid recovered audit events

A model tester of the operator's procedures recovered a site from a deposed leader with an uncommitted publish, and then let the other voters return with their disks.
The export lost the `publish` event of a complete message, with exit code 0.

**Cause.** Both leaders had numbered different events alike, and a voter skips the positions that its files have.

**Fix.** Under the revised rules each leader numbers its events in its own message epoch. A voter whose files continue with a lost leader's events
treats the missing predecessor of the next epoch as a hole: it copies it, and no page crosses it. Setting the whole epoch aside was rejected, since it can be months long.

**Cost.** Each election starts an audit file. An export from a returned voter also lists the lost leader's events.

**Tests.** `TestLeadersNeverShareAnAuditPosition`, `TestEventsOfALostLeaderDoNotHideRecoveredOnes`.
