# random-3: a recovery ignored the receipts of late-frozen targets

- **Found by:** `lab sim --random --seed 8106135` at `338df50d`, as `P6 lost_payload`.
- **Trace:** a burst of loss made the other site miss the timeout of a publish, so its targets were frozen 0.4 s after the acceptance.
  All voters then lost power, and one its disk. After the recovery both robots fetched the patch and confirmed it at 8.5 s.
  The ledger ignored those receipts until the message expired. No payload was lost, although the row said so.
- **Cause:** a lost history may have frozen other targets, and a device that was none there has claimed a range that spans the message.
  The rule against that false receipt covered every late freeze. But a rival needs a leader whose log lacks this freeze, so only an uncommitted one can have a rival.
- **Fix:** each command states how many late freezes its leader had applied, and the leader proposes one at once after a freeze. A resumption marks the unproven ones as contested, for good.
  Only those messages, and those that still have an unresolved site, ignore receipts after a loss.
- **Rejected on paper:** letting a freeze take effect only with a second entry. The message can expire between the two in a lost history, which is a rival again.
- **Cost:** one more entry after each round of late freezes.
- **Tests:** `TestLateFrozenTargetsConfirmAfterARecoveryWithAnEmptyDisk`, `TestReceiptsCountAfterALossOnlyIfTheFreezeIsProvenToBeCommitted`.

## What remains

If the loss falls within one commit of the freeze, the survivors have the same log as a deposed leader with a rival. The message is then delivered, and fails with `history_lost`.
The lab's checker would still report that as `lost_payload`. An export does not list the proven freezes, so after a restore all late ones are contested, as before.

## Fix in 0.5.0 for a restore (J8)

An export now marks each message whose late freezes are proven, and an import contests only the others. An export of 0.4.0 has no marks, so all of its late freezes stay contested.
The test is `TestExportKeepsTheProofOfALateFreeze`. The loss within one commit remains: the survivors' logs are equal with and without a rival, so no rule can count those receipts in only one of the two cases.
