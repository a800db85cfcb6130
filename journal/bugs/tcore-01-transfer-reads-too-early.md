# tcore-01, tcore-02: a transfer lost a label, and denied its own removal

- **Found by:** a model tester, on real processes.
- **Symptom:** a label change got 200 while a transfer waited for its destination, and the transferred member had the former label. After a cold start of the destination, a transfer answered 412, which means that nothing has changed, although the robot was removed.
- **Cause:** the gateway read the member once, before its checks. It passed on the status of the refused enrollment.
- **Fix:** it reads the member again after the removal, when nothing can change it, which covers its binding too. Once this call has removed the member, any refusal is a 409, or stays a 503.
- **Cost:** one more read for each transfer.
- **Tests:** `TestTransferKeepsALabelThatChangesBeforeItsRemoval`, `TestTransferThatHasRemovedItsMemberDoesNotClaimToHaveChangedNothing`.
