# After a recovery, a resumed sender stream skipped new messages

A model review of the design found it: a recovery lost 20 messages, and the stream omitted the next 20.

- **Cause:** `resume_sequence` had no epoch, and the sequences were used again.
- **Fix:** Each event has a token with the epoch and the ledger's last message. If the ledger cannot show that it has that history, the stream starts over.
  A watcher without a token is taken back to the first message after a detected loss, for the `history` period.
- **Cost:** Statuses repeat after lost history, and after two cold starts during one absence.
- **Still open:** A watcher without a token misses the reused sequences if the loss is undetected, or if it resumes later than that.
- **Test:** `TestResumedSenderWatchReportsReusedSequences`
