# The manual upgrade lost settings and entries

- **Found by:** a model tester (tops-01, tops-03 and a lead).
- **How it showed:** A site of 0.1.0 had only the default robot class after `kernwick-convert` and a restore, so a clearance overlooked the other classes. The restore of a lagging survivor's log lost what the other survivor had. A voter that returned later with its log did not hold the site.
- **Cause:** Only `sites upgrade` asked the voters for their settings and compared their logs, and only a log of the current rules was reported as superseded.
- **Fix:** The converter omits settings that it does not know, and the restore takes the voters'. The restore of a converted file also converts its voters' logs, and continues the best. A voter that it has excluded reports its log when it returns. Nothing can read that log's end, so the site is held even if the log has nothing new.
- **Test:** `TestRestoreOfALedgerWithoutSettingsTakesThoseOfTheVoters`, `TestRestoreOfAConvertedLogContinuesTheBestOfItAndTheSurvivors`, `TestVoterThatARestoreHasExcludedReportsItsReleasedLog`
