# After a recovery, a resumed sender stream skipped new messages

A model review of the design found it: a recovery lost 20 messages, and the stream omitted the next 20.

- **Cause:** `resume_sequence` had no epoch, and the sequences were used again.
- **Fix:** Each event has a token with the epoch and the ledger's last message. If the ledger cannot show that it has that history, the stream starts over.
  A watcher without a token is taken back to the first message after a detected loss, for the `history` period.
- **Second fix:** That left out a watcher that returned later or after a further cold start. The ledger now keeps each sender's last sequence before a loss, across resumptions,
  and takes the watcher back until the next message is purged. A `first_sequence` beyond the sender's next sequence comes from no watch of this history, so that stream starts over even if no loss is detected.
- **Cost:** Statuses repeat after lost history, and after two cold starts during one absence. A watch that deliberately starts beyond the next sequence gets the earlier statuses too.
- **Third fix:** A watch that began before the ledger detected the loss was never taken back. The leader now rewinds its open watches at the detection.
- **Still open:** A watcher without a token, once the sender has reached its sequence again, if the first reused sequence is purged, or the loss is not detected before that watch ends or its leader changes.
- **Tests:** `internal/ledger/senderresume_test.go`, and the expected failure `TestSenderWatchWithoutAMarkReportsSequencesOfAnUndetectedLoss`

## Failed attempt: ignore `first_sequence` without a token

A model review proposed it, since it only repeats statuses. With that change, `TestSenderStreamReportsEveryOutcomeThroughAFailover` failed on a fleet without any loss:
a stream from sequence 11 reported sequence 1. A released client would also read every retained status after each reconnection.

## Why the rest cannot be fixed

Take a new site whose sender has 40 messages, and a site that was wiped without a witness and whose sender has 40 again. Each gets a request with `first_sequence=21` and no token.
States and requests are equal. The second release promises the first stream the messages "from firstSequence on", and the second that it "misses nothing", which needs 1 to 20.
Refusing both would end every stream of a released client at its first reconnection. A restored backup and an intact cold start form the same pair. Only the token separates them.

## Model review

**The proof holds against the second release's documents.** The brief alone would permit the repeated statuses of the failed attempt. It does not cover a loss that is detected after a change of leader.
The reviewing model did not write the argument, and ran nothing for it.

## Status

Fixed with a token, and for a detected loss. Proved for an undetected loss without a token. Fixes left to try: the gateway could keep a stream's first request across a change of leader, which covers a later detection.
