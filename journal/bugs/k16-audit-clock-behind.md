# K16: a wrong clock shortened the retention of audit events

- **Found by:** the developers, who had [recorded](../decisions/audit-copy.md) that first files with a wrong time after 2020 cannot be detected.
- **Symptom:** events from a clock that was behind were deleted as soon as the clock was corrected.
- **Cause:** only wall clocks measured a file's age.
- **Failed attempt:** the longest pause between two files did not count. A correction in two steps, or in steps of under a day, still deleted events early.
  Discounting every pause would never delete anything in a site with weekly events.
- **Fix:** each voter also counts its own running time since an event, on the monotonic clock, and deletes a file only when that has reached the retention too.
  It keeps one checkpoint for each file period, and stores them hourly in `audit-ages`, which earlier releases ignore. Every error of that count makes an age lower.
- **Cost:** events stay longer by up to one file period, by the voter's downtime, and by the time from its last write of the ages to each restart.
  A new, wiped or just upgraded voter counts from zero, so it can hold two retentions. `max_audit_size` still bounds that, and reports what it deletes as truncation.
- **Tests:** `TestFilesFromAClockThatIsCorrectedTwiceStayForTheRetention`, `TestFilesFromAClockThatIsCorrectedInSmallStepsStayForTheRetention`,
  `TestFirstFilesFromAPlausibleWrongClockStayForTheRetention`, `TestMeasuredAgesOutlastARestart`, `TestDamagedAgesStartAtZero`.
