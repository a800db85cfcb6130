# t-history-5: a position lapsed although `source_sequence` ordered its reports

- **Found by:** a model tester of the core. Two of three runs of the promise check showed it too, each with three messages that required a robot outside their zone, and so probably did the [soak](soak.md#on-real-processes).
- **Symptom:** a feed's next report passed a gateway that had just been paused. The position lapsed, which blocks every zone until the next report, and messages also targeted the robot's former zone. No zone was cleared wrongly.
- **Cause:** such a gateway dates a request at the start of its pause. `mergeReport` let the sequence decide only where the times left the order open, and not where they contradicted it.
- **Fix:** under the revised rules, each position records whether it rests only on reports of one source with a new sequence. A higher one then counts as later. Its `ttl` still runs from the earlier time.
- **Rejected:** letting a higher sequence always win. A feed's delayed report could then replace a later `members move` with the same token, and clear the robot's real zone.
- **Cost:** two bytes for each such position in a snapshot.
- **Test:** `TestHigherSourceSequenceOrdersAReportWithAnEarlierTime`.

## Status

Fixed. After a report of another source or without a new sequence, the order is unknown, and such a move still lapses the position.
