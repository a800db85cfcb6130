# Delays of expiry added up over failovers

A model tester of the ledger paused a follower for 20 s and made it the leader, seven times. Expiry was 71 s late, against a bound of 40 s.

**Cause.** A follower set its lower clock to each stamp that it applied, however late.

**Fix.** It keeps the better bound from the same leader. A plain maximum would expire messages early, so the earlier bound loses 0.1% for drift, and the time for which that leader's clock stood still.

**Second fix.** A pause that spanned a change of leader still delayed expiry, since the new leader's clock may be behind the old one's. Each voter now answers a clock probe with its own bound
for its last leader, and a new leader takes the best. It needs the vote of a voter that followed that leader, and probes as soon as it resumes. A cold start ignores the bounds, so that retention does not count the outage.

**Cost.** One more small message a second between each two voters. It has the form of an echo, which earlier releases ignore.

**Tests.** `TestStampThatIsAppliedLateDoesNotSetTheLowerClockBack`, `TestPauseAcrossAChangeOfLeaderDoesNotDelayExpiry`.
