# ci-1: a test took three characters of an epoch for a site's name

- **Found by:** CI.
- **Symptom:** `TestAuditExportChecksScopesAndParameters` reported that a token of `s01` had exported events of `s00`. Every exported event was of `s01`.
- **Cause:** the test searched the whole output for `s00`. An event's position holds its epoch, which is a time in base 36, and that was `15sxzs00xf`. The product was right.
- **Fix:** the test decodes each event, requires its site to be `s01`, and searches the line without its position for `s00`.
- **Cost:** none.
- **Test:** with `s00` put into every position, the former test fails and the new one passes. With the token's sites ignored, the new one fails.
- **Status:** fixed.
