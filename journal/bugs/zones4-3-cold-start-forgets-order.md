# A cold start forgot the order of position reports

- **Found by:** a model tester of the zones.
- **Symptom:** A report waited in a paused gateway while a newer one was committed and all voters restarted. It then replaced the newer one.
- **Cause:** The cold start erased the times of each position together with its deadline.
- **Fix:** A reported position counts as named at the cold start. A first version left the positions of a distant feed lapsed for good, because its reports always overlap; the first that is certainly later now sets the deadline. This is one of the [revised rules](../decisions/revised-rules.md).
- **Cost:** A report that was issued before a cold start restores no position.
- **Tests:** `TestReportFromBeforeAColdStartDoesNotReplaceANewerOne`, `TestDistantSourceRestoresItsPositionsAfterAColdStart`
