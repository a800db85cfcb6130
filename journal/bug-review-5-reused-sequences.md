# After a recovery, a resumed sender stream skipped new messages

A model review of the design found it: a recovery lost 20 messages, and the stream omitted the next 20.

- **Cause:** `resume_sequence` had no epoch, and the sequences were used again.
- **Fix:** Each event has a token with the epoch and the ledger's last message. If the ledger cannot show that it has that history, the stream starts over.
  A watcher without a token is taken back to the first message after a detected loss, for the `history` period.
- **Second fix:** That left out a watcher that returned later or after a further cold start. The ledger now keeps each sender's last sequence before a loss, across resumptions,
  and takes the watcher back until the next message is purged. A `first_sequence` beyond the sender's next sequence comes from no watch of this history, so that stream starts over even if no loss is detected.
- **Cost:** Statuses repeat after lost history, and after two cold starts during one absence. A watch that deliberately starts beyond the next sequence gets the earlier statuses too.
- **Still open:** A watcher without a token, once the sender has reached its sequence again, if the loss is undetected or the first reused sequence is purged.
  After an undetected loss, the request and the ledger's state equal those of a correct resumption in a history without a loss. Only ignoring `first_sequence` would cover it.
- **Tests:** `internal/ledger/senderresume_test.go`, and the expected failure `TestSenderWatchWithoutAMarkReportsSequencesOfAnUndetectedLoss`

## Model review

A model review that did not write the argument ran nothing for it, so its proposals are untested.

**The histories are equal after an undetected loss, but starting over in both breaks no promise.** It only repeats statuses.
Ignoring `first_sequence` without a token is therefore left to try. A released client would then read every retained status again after each reconnection.
