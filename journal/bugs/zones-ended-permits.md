# An excuse did not wait for the robot's permit (zones-02, 06, 07, 08; record-13; J68)

- **Found by:** model testers of zones and of the record, on real processes of `1fa760ee`. J68 is from a model review.
- **Symptoms:**
  - zones-02: a longer `max_staleness` gave a parked robot 35 s of motion.
  - zones-06: the immobilization of one machine excused a duplicate, and then the other machine once that had the key.
  - zones-08: a shorter `braking_time` cleared a zone at 4.0 s, and the robot braked until 11.6 s.
  - record-13: an immobilized robot kept its lease, and could move for 1.6 s in its clear zone. By reading, `off_site` did the same.
  - zones-07: after a limit of 20 s was shortened, every later restart waited 21.5 s.
  - J68: a third revocation took back a clear answer.
- **Cause:** each excuse had its own bound, or none.
- **Fix:** [one function over periods of leases](../decisions/ended-permits.md).
- **Cost:** the immobilization or removal of a robot that still has a lease clears a zone up to 1.02 × (`max_staleness` + `braking_time`) later. A restarted robot gets a longer limit that much later.
- **Not changed:** the other half of J68. A later report that lists the closed zone may be the evidence that the lookahead was wrong, so it must end the clearance.
- **Tests:** `TestLongerLimitWaitsForALeaseAndUntilItRevivesNoRevokedOne`, `TestImmobilizationExcusesNoDuplicateAndNoLaterHolder`, `TestDeclaredBrakingTimeCountsForTheLeasesFromBeforeAShorterOne`,
  `TestImmobilizationRevokesTheLeaseAndCountsOnceThePermitHasEnded`, `TestEachEndOfAnImmobilizationReturnsTheLease`, `TestRobotThatIsDeclaredOffSiteBlocksUntilItsPermitHasEnded`,
  `TestFormerLimitDoesNotDelayALaterRestart`, `TestEveryLaterRevocationKeepsTheFirstForItsClosures`.
