# Gap notices were false or missing after a wipe or a corruption (delivery-06, J12, J6)

A model tester showed delivery-06 on real processes. The others were known from reading.

| ID | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| delivery-06 | A robot upgraded from 0.2.0 got `passed` notices for handled messages | Its cursor had an old gap and the last ID, and the messages between their epochs looked bypassed | The conversion drops gaps of earlier epochs, whose messages then stay `pending`. An offer of the later epoch also disproves a bypass. | `TestStoredCursorsOfEarlierReleasesConvert`, `TestCursorThatOmitsTheEndOfAnEpochGetsNoNoticeIfItsNextEpochIsOffered` |
| J12 | A cursor with only a lost epoch passed recovered messages silently | A notice needed two epochs | It follows once an earlier epoch reuses the position's sequence, or the messages continue after the epoch without one in it | `TestCursorWithOnlyALostEpochGetsANoticeForTheRecoveredMessages` |
| J6 | A `zones_only` robot could store a gap for a retained message | A relay learns of a rewind from a second Attach, which a new relay never got | The device sends it one | `TestNewRelayLearnsOfALostSafetyMessageFromASecondAttach` |

## Without either proof (lost-epoch)

The notice waited for the sender's next message. Until then the offers equal those that precede an epoch that is not lost, and wire format v1 has no message for the end of a sender's backlog.

**Fix.** The notice also follows once the node has been attached for 10 s without a new or pending entry of that sender. A marker of the new history was rejected as evidence by reasoning: other sites get none.

**Cost.** A relay that stalls for 10 s in the backlog of a wiped node causes a notice for earlier epochs that a cursor with one epoch omits. It is too wide if the program had handled them.

**Tests.** `TestCursorWithOnlyALostEpochGetsANoticeWithoutALaterMessage`, `TestSlowOrInterruptedBacklogIsNoLostEpoch`.
