# A correct robot made the ledger declare lost history (LEDGER-3, HISTORY-4)

Two model testers found that a returning robot could close every zone after a cold start. A relay ends a gap at the sequence before the
next message, under that message's epoch. After a change of leader that ID never existed, and the ledger took it for a lost message.

Devices have already stored such positions, so the fix is the leader's. `isGapEnd` accepts an ID if the next sequence is accepted in its epoch,
or purged, and its own sequence belongs to an earlier epoch.

Test: `TestEndOfAGapBeforeANewEpochIsNoLostMessage`.
