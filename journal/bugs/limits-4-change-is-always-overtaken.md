# limits-4: a change of a member starves while that member keeps changing

- **Found by:** a model review of [the order by ledger time](clientfixes-1-delayed-transfer.md#fourth-fix-the-ledgers-time-instead-of-wall-clocks).
- **Symptom:** on real processes, with a round trip of 40 ms between two sites, a script labeled one robot 30 times a second. `members label` for that robot through the other site failed after 38 s,
  with a 428 that asked for a header. While the script labeled another robot, the command took 0.23 s, so changes of the roster as such do no harm.
- **Cause:** the ledger refuses a call if its member has changed since the call's reading of the ledger's time, which is two round trips old. That holds for every change of a member.
  The client's limit of 512 requests always ended at a reading.
- **Partial fix:** the client ends with the ledger's 412, which says that the member has changed. Nothing has taken effect then.
- **Rejected:** repeating the call without a reading, or accepting an older one. Either lets a delayed call undo a later change.
- **Failed attempt:** a call that only sets labels which the member lacks passed the check, which needs no new state. The expected failure passed.
  But in a unit test, a delayed call then restored a label that later calls had set and deleted. Labels select a message's targets, so the attempt was dropped.
- **Tests:** `TestChangeThatIsAlwaysOvertakenEndsWithTheLedgersRefusal`. `TestLabelChangeIsNotOvertakenByAChangeOfAnotherLabel` is the expected failure.

## Status

Open. Stop the other writer, or call a gateway of the member's site, whose reading is more recent.
Fixes left to try: a time of change for each label, also for each deleted one. That changes the state and the snapshot, and would not help two writers of one label.
