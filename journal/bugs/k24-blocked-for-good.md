# K24: a device stays `pending` until it is wiped; a robot blocks until it has a new key

- **Found by:** model reviews, recorded in [the release check](../reviews/release-check.md) and [duplicate identities](../decisions/duplicate-identities.md).
- **Symptom:** after all voters were wiped with clocks that are behind, the only device with the last epoch ignored every new message.
- **Cause:** raising the epoch needed a relay or two devices, because one invented claim could exhaust the epochs.
- **Fix:** one device may cause the first raise after a resumption, up to the epoch of the year 2106.
- **Cost:** a faulty leaf can restart the site's feeds once for each resumption. It could already void the inherited state.
- **Second symptom:** if two machines had each run alone with one key, the robot blocked until it had a new key. A robot that boots after its copy and a replaced controller that boots on a workbench leave the same history, so ending the duplicate in both would be a false clear in one.
- **Its fix:** `members confirm` names the latest start as the real one. The duplicate then ends by the usual rule, once that start has been heard alone, and a copy that returns is detected again.
  The call has the incarnation, so a delayed one cannot confirm another machine. It needs the revised rules. Cost: one more audited statement that clearance trusts.
- **Tests:** `TestOneDeviceRaisesTheEpochOnlyOnce`, `TestOneDeviceCannotRaiseTheEpoch`, `TestRobotThatRanAloneLikeItsCopyCanKeepItsKey`.

## Model review

A model review that did not write the argument read the code, and ran nothing.

**The argument holds against ending the duplicate automatically.** It does not show that a new key is needed.

- **Two machines that ran alone:** it proposed the operation above.
- **After two losses,** the device with the earlier epoch took the only raise, and the other stayed `pending`. Fixed: a leader accepts one raise from each device, for the first four after a resumption.
  Cost: each faulty leaf can restart the feeds once for each leader. Test: `TestEachDeviceRaisesTheEpochAfterTwoLosses`.

## Status

Fixed. Fixes left to try: none known.
