# A robot's former feed renewed its position

- **Found by:** a model tester of the zones.
- **Symptom:** A robot passed from a fast feed to a slow one, which then stopped. Its position never lapsed, and another zone was clear.
- **Cause:** The first feed's renewals made each report of the second look older, so the position kept its source. An earlier fix, which ends a contradiction, widened the bug to robots that changed zone.
- **Fix:** A report of another source always takes the position. If it may be the older one, nothing renews the position until that source names the robot at a time that is certainly later. A first version also treated a mere renewal as a rival, so that `members move --ttl 1h` kept the feed's 3 s, as a second model tester found (`TestRenewalOfTheFormerSourceDoesNotShortenAReport`). This is one of the [revised rules](../decisions/revised-rules.md).
- **Cost:** A feed with an old `as_of` must name a robot twice when it takes it over, or the position lapses after one `ttl`.
- **Tests:** `TestFormerSourceDoesNotRenewAPositionThatAnotherHasReported`, `TestDistantSourceRenewsAPositionOnceItsReportIsCertainlyTheLast`
