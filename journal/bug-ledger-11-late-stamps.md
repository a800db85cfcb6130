# Delays of expiry added up over failovers

A model tester of the ledger paused a follower for 20 s and made it the leader, seven times. Expiry was 71 s late, against a bound of 40 s.

**Cause.** A follower set its lower clock to each stamp that it applied, however late.

**Fix.** It keeps the better bound from the same leader. A plain maximum would expire messages early, so the earlier bound loses 0.1% for drift, and the time for which that leader's clock stood still.

**Open.** A pause that spans a change of leader still delays expiry, since the new leader's clock may be behind the old one's.

**Test.** `TestStampThatIsAppliedLateDoesNotSetTheLowerClockBack`.
