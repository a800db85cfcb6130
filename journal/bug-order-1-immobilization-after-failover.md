# An immobilization from before a move took effect after a failover

A model tester of the [fixes of call order](bug-clientfixes-1-delayed-transfer.md) found it. The caller's clock was 30 s ahead, and its gateway was paused.
The robot moved, and 3 s after the call a second gateway answered 412. The repetition succeeded, and the robot's new zone became clear.

- **Cause:** A time that is ahead says nothing of the call's age, and the second gateway knows only the arrival of its own copy. The `call_time` of the 412 dated the statement anew.
- **Failed attempt:** Checking the arrival first covered only a delay within one gateway.
- **Fix:** An immobilization over 1 s ahead of the leader's clock gets a final 409 without `call_time`. So do its later copies. Withdrawals and other changes keep their 412.
- **Cost:** A caller whose clock leads the leader's by over 1 s cannot immobilize until the clocks agree, whichever is wrong. A call ID without a time still works, without this protection.
- **Still open:** A lead that exceeds the time from the call to the move, but not the call's delay plus 1 s. On arrival that call equals a new one.
- **Test:** `TestImmobilizationOfAClockThatIsAheadGetsNoCallTimeAfterAFailover`
- **Changed checks:** `TestCallFromBeforeALaterChangeIsRefused` and `TestImmobilizationThatArrivedBeforeAMoveGetsNoCallTimeIfItsClockIsAhead` expected a 412 and a successful repetition, which was the bug. `TestImmobilizationIsRepeatableAfterAChangeFromAClockThatIsAhead` has the final assertions of the removed `TestRepeatedImmobilizationOfAClockThatIsAheadIsRefusedAfterAMove`.
