# A resumed sender stream skipped purged messages silently

A model tester found it by resuming after the history of 20 failed messages had ended.

- **Cause:** The watch continued at the next message that still existed.
- **Fix:** Events list the skipped ranges in `purged`. A 410 would have broken every watcher that starts at sequence 1.
- **Test:** `TestSenderWatchNamesPurgedSequences`
