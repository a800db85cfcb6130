# Switching lapsing off revived a lapsed position of the first release

- **Found by:** a model tester of the operator's procedures.
- **Symptom:** a position was reported with a `ttl` of 2 s, and lapsed after the upgrade. `--positions-never-lapse` made the zone clear.
- **Cause:** the [earlier fix](core-5-revived-positions.md) knew a reported position by its source, which the first release did not record.
- **Fix:** if the first release's feeds had a `ttl`, every position counts as reported.
- **Cost:** in such a site, the positions of enrollments must be reported too.
- **Test:** `TestSwitchingLapsingOffRevivesNoPositionOfTheFirstRelease`.
