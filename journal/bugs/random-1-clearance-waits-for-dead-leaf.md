# random-1: a clearance waits for the leader's last device

- **Found by:** random simulations at `6ac1ff5`. Seeds 7200339 and 7201314 were the only failures of 1,794 runs from 7200000. Seed 171 shows it too, and passes without the proof.
- **Symptom:** two scanners were killed in a site whose one robot used other gateways than the leader. The robot confirmed a closure after 30 ms, and the zone was reported clear after 2.6 s.
  In the second seed nothing in the site had just failed: the leader's only leaves were robots of another site, which closed their links to that fallback.
- **Cause:** the third fix of [K13](k13-stopped-quorum-clocks.md). A clear answer that rests on a position's `ttl` or an immobilization waits until a leaf of the leader proves that the leader's clock ran, or else for 2.5 s.
  It needs a leader whose leaves have all failed or left within the last 4 s, and so in practice a site with few devices.
- **Fix, partial:** a leader whose own leaves give no proof within 50 ms asks the other voters for one from theirs (K13's fifth fix). The three seeds pass.
- **Cost:** a leader now also waits for the leaves of its followers. The failure of the only one, which used to delay nothing, adds the same 2.5 s to the clear answers of up to 5.5 s.
- **Tests:** `TestFailureOfTheOnlyLeafOfTheLeaderAddsAtMostTwoSecondsToAClearance`, which took 2.5 s against 0.05 s, and `TestLeaderWithoutLeafAnswersClearWithoutWaitingForReports`.
  `TestFailureOfTheOnlyLeafOfAllVotersAddsAtMostTwoSecondsToAClearance` is the expected failure.

## Status

Fixed by [the challenge](k13-stopped-quorum-clocks.md#one-challenge-in-place-of-the-proofs), which every relay answers. A relay reports an answer at once, so the wait for silent devices is 1.8 s.
The expected failure is a regular test, and so is `TestFailureOfTheOnlyDeviceAddsAtMostTwoSecondsToAClearance`.

Seed 7200006 was also reported as a miss of P5. It passes at `1637f90` and at `6ac1ff5`.
