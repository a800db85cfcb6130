# t-history-5: a position lapses although `source_sequence` orders its reports (open)

- **Found by:** a model tester of the core. The [soak](soak.md#on-real-processes) probably showed it too. One run of the promise check reported three messages that required a robot outside their zone, each after a move that was answered with `lapsed`.
- **Symptom:** a feed's next report passed a gateway that had just been paused. The position lapsed, which blocks every zone until the next report, and messages also targeted the robot's former zone. No zone was cleared wrongly.
- **Cause:** such a gateway dates a request at the start of its pause. `mergeReport` lets the sequence decide only where the times leave the order open, and not where they contradict it.
- **Rejected, not built:** letting a higher sequence always win. The stored report does not say whether it had a sequence, and its times include those of other sources. A feed's delayed report could then replace a later `members move` with the same token, and clear the robot's real zone.
- **Test:** `TestHigherSourceSequenceOrdersAReportWithAnEarlierTime` is the expected failure.

## Status

Open. Fixes left to try: store with each position whether only sequenced reports of one source have dated it.
