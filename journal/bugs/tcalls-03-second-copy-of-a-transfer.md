# tcalls-03: the second copy of a transfer claimed to have changed nothing

- **Found by:** a model tester, on real processes, as a variant of [tcore-01](tcore-01-transfer-reads-too-early.md).
- **Symptom:** the first copy removed the robot, and the destination refused its ticket. The second copy, as after a failover, got a final 412.
- **Cause:** the gateway passed the destination's status on if the member was off site before the copy arrived.
- **Fix:** a removal that requires a member succeeds only for the call that has removed it, so each of its copies gets the 409.
- **Limit:** `SITE/NAME` without `unless_removed` also repeats another call's removal. Its second copy keeps the destination's status, and the detail says that the member is removed.
- **Test:** `TestSecondCopyOfATransferDoesNotClaimToHaveChangedNothing`.
