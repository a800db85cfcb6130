# BATCH16-2: a lost registration declared a loss at every cold start

- **Found by:** a model tester of recovery. `0865a17` has the bug too.
- **Symptom:** a forced recovery lost the registration of a node that kept running. Every later cold start from intact disks declared lost history again and closed every zone.
- **Cause:** the ledger did not record that a declared loss explained the unknown start, so its sighting was new evidence in each epoch.
- **Fix:** under the [revised rules](../decisions/revised-rules.md), a leader that hears such a start in an epoch with a declared loss commits its incarnation. Sightings of exactly that incarnation are no evidence afterwards. The member's next registration gets a higher one, so the loss of that registration still shows.
- **Cost:** one entry for each such start, and one more field in the snapshot.
- **Tests:** `TestLostRegistrationDeclaresNoLossAtLaterColdStarts` failed without the fix. `TestSecondLostRegistrationOfAMemberDeclaresALoss` checks that a real second loss is declared.

## The first receipt

- **Symptom:** the first receipt of such a start registers it again, and that declared another loss, also after `recovery` was released.
- **Fix:** under the revised rules it declares none if the epoch has a declared loss, or if the start is the recorded one.
  It still does if an earlier start of that member has confirmed a zone state since the declaration, because a history that runs beside this one may have registered it.
- **Cost:** a start that such a history registers for any other member no longer closes the zones. The voters of that history [report its end](ledgerfixes-1-two-recoveries.md), as before.
- **Tests:** `TestReceiptOfALostRegistrationDeclaresOnlyTheFirstLossOfAnEpoch` and `TestReceiptOfARecordedLostRegistrationDeclaresNoLoss` failed without the fix. `TestStartFromAForkDeclaresAnotherLoss` checks the exception.

## Status

Fixed, unless the voters restart between the declaration and the first sighting. That closes every zone once more, and `TestLostRegistrationThatIsFirstHeardAfterAColdStartDeclaresNoLoss` is an expected failure.
The ledger's state and the sighting are then the same as if that restart had lost the registration, in which case the declaration is needed.

Fixes left to try: let every registration after a declared loss skip a range of incarnations, so that the number tells the two apart. It was not built, because a wrong bound would hide a real loss.
