# On the C leaf, a closure waited for another sender's patch

A model tester of the devices filled the leaf's table behind a 16 MB patch. A zone cleared only after 14 s, when the patch ended.

**Cause.** Only an Attach brings back a dropped entry. It restarted every transfer, so the leaf postponed it until none was running.

**Fix.** Transfers now outlast an Attach on the same link, and the leaf attaches as soon as any sender with a dropped entry has none that is next. A quota for each sender was not built, because a longer burst would exceed it.
The cost is the chunks in flight at each such Attach.

Test: `AttachesAgainDuringATransfer` in `examples/c-leaf`.
