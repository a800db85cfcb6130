# A relay with a hung disk withheld receipts

A model tester of the relay fixes froze the disk of one gateway. Its robot had another site's `safety` message at once, and ended as `refused(expired)`.

**Cause.** Since the fix of K9, such a receipt waits for the relay's summary, and only a write error ended that wait.

**Fix.** A write that has run for 1 s counts as failed until it ends. The site's other relays store the summary when the message reaches them.
Moving the devices to another relay was not built: it helps no site with one relay or with all disks slow, and would stop that site's robots.

**Cost.** The first such receipt is 1 s late. At first the receipt was then released without any stored summary. It now waits for [another relay's copy](k9-unsynced-summary.md).

Test: `TestRelayWithAHungDiskDelaysARemoteReceiptOnlyBriefly`.
