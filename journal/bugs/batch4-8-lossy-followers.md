# Two lossy followers made a healthy leader resign

- **Found by:** a model tester of fixes, as a lead.
- **Symptom:** with 50% loss at two of five voters, the leader handed over to one of them, and three or four elections followed. Positions lapsed, so 12 and 28 of 34 clearances were blocked in two runs on real processes.
- **Cause:** [the detection of a throttle](relays3-6-throttle-without-queue.md) blamed the leader's own link unless the sum of all its other links was clean. That sum includes links with too few packets to be judged, however lossy they are.
- **Fix:** two gateways of the site toward which under one packet in 16 is lost also rule out the own link. The same run then had no election and no blocked clearance.
- **Cost:** none measured.
- **Tests:** `TestTwoLossyFollowersOfFiveCauseNoElection`, `TestOnlyLossOnTheOwnLinkIsLocal`.

## Status

Fixed. Fixes left to try: none known.
