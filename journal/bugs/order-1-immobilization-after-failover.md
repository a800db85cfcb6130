# An immobilization from before a move took effect after a failover

A model tester of the [fixes of call order](clientfixes-1-delayed-transfer.md) found it. The caller's clock was 30 s ahead, and its gateway was paused.
The robot moved, and 3 s after the call a second gateway answered 412. The repetition succeeded, and the robot's new zone became clear.

- **Cause:** A time that is ahead says nothing of the call's age, and the second gateway knows only the arrival of its own copy. The `call_time` of the 412 dated the statement anew.
- **Failed attempt:** Checking the arrival first covered only a delay within one gateway.
- **Fix:** An immobilization over 1 s ahead of the leader's clock gets a final 409 without `call_time`. So do its later copies. Withdrawals and other changes keep their 412.
- **Cost:** A caller whose clock leads the leader's by over 1 s cannot immobilize until the clocks agree, whichever is wrong. A call ID without a time still works, without this protection.
- **What that left:** A lead that exceeds the time from the call to the move, but not the call's delay plus 1 s. On arrival that call equals a new one.
- **Test:** `TestImmobilizationOfAClockThatIsAheadGetsNoCallTimeAfterAFailover`
- **Changed checks:** `TestCallFromBeforeALaterChangeIsRefused` and `TestImmobilizationThatArrivedBeforeAMoveGetsNoCallTimeIfItsClockIsAhead` expected a 412 and a successful repetition, which was the bug. `TestImmobilizationIsRepeatableAfterAChangeFromAClockThatIsAhead` has the final assertions of the removed `TestRepeatedImmobilizationOfAClockThatIsAheadIsRefusedAfterAMove`.

## Second fix: the ledger's time

The Go client now [sends a reading](clientfixes-1-delayed-transfer.md#fourth-fix-the-ledgers-time-instead-of-wall-clocks) and the age of its call. Their difference precedes the start of the call on the ledger's clock, whichever gateway gets the copy.
A move after the reading always refuses it. An earlier one does if it is over 250 ms after that start, or if the wall clocks also put it after the call.
Such a caller can immobilize with any wall clock. `TestImmobilizationWithAReadingIsRefusedAfterAMove` and `TestImmobilizationWhoseReadingIsDelayedPastAMoveIsRefused` show it.

## A leader whose wall clock is behind

A developer checked this on request, in a unit test. It weakened the 409 and the 412 in two ways:

- While it leads, every correct client is ahead of it. That is the case above.
- It recorded too low a time for a move or a change. Under the next leader, or after its clock was set, an older call then passed although all clocks agreed.
  The ledger now also dates the event by its age and the present leader's wall clock. `TestChangeUnderALeaderWhoseClockWasBehindRefusesAnEarlierCall` shows it.
  A new leader whose clock is ahead therefore refuses an immobilization without a reading for up to its lead after any move, and not only after one that it has committed.

## Status

Fixed for clients that send `Kernwick-Ledger-Times`. For others, `TestDelayedCallWithoutLedgerTimesUndoesNoLaterChange` is the expected failure. Fixes left to try: those of [REVIEW-2](review-2-delayed-member-change.md).
