# upgrade5-7: the copy of a successful enrollment got 409

- **Found by:** a model tester of upgrades.
- **Symptom:** an enrollment was repeated with its call ID after the member's transfer or removal, and got a conflict.
- **Cause:** the gateway checked the name before the ledger could recognize the call, and afterwards took any removal for a withdrawal. Batches did the same.
- **Fix:** if the name is taken and the site once had that member, the gateway sends a cancellation, which returns the result of a known call, and continues if that was a success. A removed member that kept its name is no withdrawal. The ledger answers with the member that has the enrollment's key, not with the latest namesake.
- **Failed attempt:** passing every possible copy to the ledger. A new batch right after a transfer reached a ledger that did not know of it yet, and enrolled the name twice.
- **Cost:** one more log entry for such a conflict. Its call ID stays refused.
- **Test:** `TestCopyOfAnEnrollmentSucceedsAfterARemovalOrATransfer`.

## Status

Fixed. The case of a transfer needs the revised rules. Fixes left to try: none known.
