# A delayed transfer cleared a zone

A model tester of the fixes of the client found it. A delayed enrollment also revived a removed key.

- **Cause:** The [fix of blocked senders](clients-3-blocked-sender.md) stopped resolving transfers and enrollments, on the wrong assumption that a unique name stops a late copy.
- **Fix:** The client orders them again, and cancels them. The cancellation of a transfer covers the removal and the enrollment.
- **Second fix:** Only a later call of the same `Client` cancels, so a late copy still undid the change of another process. The ledger now keeps a minimum call time for each member,
  for the settings and for the switch of lapsing. Each change raises it to the leader's wall clock, and beyond its own call time. An older call gets a final 412.
  An immobilization must also be newer than the robot's last start or move. A transfer asks the former site even if the member is off site there.
- **Why wall clocks do no harm:** the 412 has a `call_time`, with which the Go client repeats the call. A caller that still waits is concurrent with the other change, so either order is right.
  A client that has given up repeats nothing.
- **Cost:** a further commit if a client's clock is behind the last change, or if two calls for one member overlap. A repeated transfer records its removal again.
- **Third fix:** Changes of voters have a minimum too, which a forced recovery also raises. A call time more than 1 s ahead of the leader's clock, and above the minimum, proves no order, and gets the same 412.
  That refusal raises the minimum beyond the call's time and returns it. Returning the leader's time would have broken the order of correct clients whenever the leader's clock is the wrong one.
  A start or move raises a minimum that is ahead, so that it also refuses a delayed repetition of an immobilization. Such a client pays two commits for each change.
- **A regression of the third fix:** A model tester showed a false clearance. The new 412 preceded the check of an immobilization's arrival, so a client whose clock was ahead repeated one that a move had overtaken.
  That check now comes first. It [missed a failover](order-1-immobilization-after-failover.md) and [refused new calls](order-2-immobilization-refused.md), so immobilizations now have their own rules.
- **Tests:** `internal/ledger/call_order_test.go`, `internal/gateway/api/delayed_enrollment_test.go`

## Fourth fix: the ledger's time instead of wall clocks

Those fixes left a clock whose lead exceeds the time from its call to the later change, but not the call's delay plus 1 s. A model review proposed dating the call by the ledger.

- **Fix:** The Go client first sends `Kernwick-Ledger-Times: none`, which an upgraded gateway never executes. The 428 has a reading of each site that the call changes.
  The ledger refuses a repetition whose reading precedes the last change. A caller that has a later reading still waited after that change, so either order is right.
- **Why no separate read:** only the gateway knows the site of a member, and a token with only `immobilize` can read nothing. A gateway of an earlier release ignores the header, so the call ID stays the same.
- **Cost:** one more round trip to the leader, and a second upload of the body, for each change of members, settings or voters. A wrong clock no longer costs a second commit.
- **Tests:** `internal/ledger/call_reading_test.go`, and `ledger_times_test.go` in `client` and `internal/gateway/api`. `TestDelayedCallWithoutLedgerTimesUndoesNoLaterChange` is the expected failure.

`ConfirmOriginal` at first lacked the header, so a delayed confirmation could undo a later one. `TestDelayedCallOfAGoClientWhoseClockLeadsUndoesNoLaterChange` now covers it.

## A time in another unit

A model tester noted that one refused call with nanoseconds in its ID raised a minimum above 2^53 for good, which a JavaScript client cannot repeat.
The gateway now answers 400 above 10^14. `TestCallTimeInAnotherUnitIsRefused` shows it.

## Status

Fixed for the Go client, the command line and every client that sends the header, once the gateways and voters are upgraded. Other clients keep [REVIEW-2](review-2-delayed-member-change.md).
Fixes left to try: those of REVIEW-2.
