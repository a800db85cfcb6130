# New immobilizations were refused for as long as a clock had been ahead

A model tester of the [fixes of call order](clientfixes-1-delayed-transfer.md) found this regression. After one change from a clock that was 1 h ahead, and a move,
a caller whose clock led by 50 ms got a final 409 in 12 of 12 calls.

- **Cause:** A repetition had the member's minimum as its time. A minimum that is ahead hides a move, so a move raised it, and a lower time counted as older than that move. That included new calls.
- **Fix:** A move no longer raises the minimum. The 412 of an immobilization returns a time on the leader's clock at which the robot had not moved again.
  The member's state exempts that one time from the minimum until the next change. A later move refuses the repetition by the ordinary comparison, even if another change follows it.
- **Cost:** One optional field in a member's snapshot, under the revised rules only.
- **Test:** `TestImmobilizationIsRepeatableAfterAChangeFromAClockThatIsAhead`. Its first change is a withdrawal, since [an immobilization from such a clock is now refused](order-1-immobilization-after-failover.md).
