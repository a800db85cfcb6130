# The audit copy discarded a page that spans two epochs

**Found by** a model tester of client histories (HISTORY-1) and one of the operator's tools (OPERATOR-3).

**Symptom.** After a cold start, wiping or replacing the voters one at a time lost about 260 of 307 audit events, although each new voter became active.

**Cause.** `HandlePage` discarded a page that seemed to start after the hole. It took the start from `Range.getFirst`, which is right only for events of one epoch.

**Fix.** Every page with events is stored. `fillHoles` already keeps only the events that lie in a hole, so the test was never needed. The other caller of `getFirst` passes a file, which has one epoch.

**Cost.** One disk job for a page without a missing event.

**Test.** `TestCopierTakesAPageThatContinuesIntoTheNextEpoch` had 1 of 6 events before. The testers' three cases on real processes now lose none.
