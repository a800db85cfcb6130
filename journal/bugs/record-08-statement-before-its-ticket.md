# An immobilization counted although the robot had moved since (record-08, J17)

- **Found by:** a model tester of the record, after a lead from a model review.
- **Symptom:** the first request of `members immobilize` was delayed by 1.5 s, in which the feed reported a move. The zone was then clear around that robot. By reading, `members move` replaced such a report.
- **Cause:** a person states first, and the command then fetches the ticket, so no ticket covered up to 3 s.
- **Fix:** the Go client sends that time in `Kernwick-Statement-Age`. The ledger treats a move or a start within it as later than the ticket: it refuses the immobilization, and keeps the report beside the move.
- **Rejected:** refusing every statement within 3 s of a move, which also refuses those that follow it.
- **Cost:** one optional header. The last 100 ms stay uncovered, because the client's time includes the ticket's return, and a command right after a move must not fail. A gateway of 0.4.0 ignores the header.
- **Tests:** `TestStatementDoesNotOverrideAMoveBeforeItsLateTicket`, `TestStatementCarriesTheDelayOfItsTicket`, `TestImmobilizationFromBeforeAMoveIsRefusedDespiteALaterTicket`.
