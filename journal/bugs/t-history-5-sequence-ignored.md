# t-history-5: a position lapses although `source_sequence` orders its reports (open)

- **Found by:** a model tester of the core. The [soak](../measurements/soak.md#on-real-processes) probably showed it too. One run of the promise check reported three messages that required a robot outside their zone, each after a move that was answered with `lapsed`.
- **Symptom:** a feed's next report passed a gateway that had just been paused. The position lapsed, which blocks every zone until the next report, and messages also targeted the robot's former zone. No zone was cleared wrongly.
- **Cause:** such a gateway dates a request at the start of its pause. `mergeReport` lets the sequence decide only where the times leave the order open, and not where they contradict it.
- **Failed attempt (t-b24-1):** a higher sequence won if the position rested only on sequenced reports of that source. The promise check then passed, but a model tester of that change cleared a zone wrongly, 6 of 6 times:
  a restarted feed resumed at the site's `source_sequence`, and a delayed report from before its restart had a higher one. It was reverted.
- **Test:** `TestHigherSourceSequenceOrdersAReportWithAnEarlierTime` is the expected failure.

## Status

Open, after that attempt. Fixes left to try: none known that is safe for a feed which reuses the numbers of unanswered reports.
