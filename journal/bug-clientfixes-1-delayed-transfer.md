# A delayed transfer cleared a zone

A model tester of the fixes of the client found it. A delayed enrollment also revived a removed key.

- **Cause:** The [fix of blocked senders](bug-clients-3-blocked-sender.md) stopped resolving transfers and enrollments, on the wrong assumption that a unique name stops a late copy.
- **Fix:** The client orders them again, and cancels them. The cancellation of a transfer covers the removal and the enrollment.
- **Still open:** Only a later call of the same kind and Client cancels. A late copy takes effect if another process has repeated and undone the change.
  `TestDelayedEnrollmentOfAnotherProcessDoesNotReviveAKey` shows that as an expected failure.
- **Test:** `TestDelayedEnrollmentOrTransferHasNoEffectAfterItsRepetition`
