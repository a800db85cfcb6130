# T-HISTORY-2: an outdated survivor won because its wall clock was behind

- **Found by:** a model tester of lost sites and clocks. The [choice between two recoveries](ledgerfixes-1-two-recoveries.md) caused it.
- **Symptom:** the stopped survivor of an earlier recovery booted with a wall clock that was 1 h behind, and replaced the current history. An accepted message and a confirmed closure were lost.
- **Cause:** each side measures the age of its recovery on its own clock. A negative age became 0, which is the newest.
- **Fix:** a voter notices that its clock is over 2 s behind its last recovery or command, and remembers that until its next recovery or restart.
  If either side has noticed it, both compare the times in the epochs of the recoveries and in the last commands, which precede the step.
- **The same mistake elsewhere:** a leader whose clock was behind its last declaration of a loss took the end of every fork for accounted, so the fork's closure vanished with the zone open. It now declares the loss again.
- **Rejected:** "a negative age is the oldest", because the current survivor can be the one with that clock. Always comparing times, because an operator may recover on a machine whose clock is already behind;
  `TestRecoveryOnAWallClockThatIsAlreadyBehindPrevails` guards that.
- **Cost:** about 10 more bytes in a message that no release has sent. A new leader whose clock is behind can close the zones once more after a fork.
- **Tests:** `TestWallClockThatWentBackDoesNotChooseTheEarlierRecovery` (24 of its 36 cases fail without the fix), `TestClosureOfAForkClosesTheZonesAfterTheWallClockWentBack`, `TestEstablishedHistoryWithASlowClockDoesNotRepeatItsRecovery`.

## Status

Fixed for a clock that is behind the history's own last command. Open for one that has lost less than the time for which its machine was off, as when it continues from a saved time,
and for a current survivor whose clock has jumped ahead. Each looks like a constant offset with the recoveries in the other order. A current history that has run for 1 min prevails over a stopped one in any case.
`TestWallClockThatStoodStillDoesNotChooseTheEarlierRecovery` is an expected failure.

The fix caused T-B21-1, which a model tester of the change found and which is open: the later survivor has no RTC, so its clock was already behind when it stamped its recovery, and goes back again at the next boot.
The stamps then choose the earlier history. `TestRecoveryOnASlowWallClockPrevailsAfterThatClockRestarts` is an expected failure.
Ignoring the stamps of a clock that was already behind only moves the loss to an earlier survivor without an RTC, which has the same stamps and ages (by reasoning, not tried).
The fix stays because the old bug was worse: any survivor whose clock had gone back won, also if its stamps were right.

Fixes left to try: refuse to choose, until an operator does, if a recovery's stamp is behind its epoch and that clock has gone back again. Or each voter records the offset of its clock from the leader's while they are one history, which would tell a constant offset from a later step.
