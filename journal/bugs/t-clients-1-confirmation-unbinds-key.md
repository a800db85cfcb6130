# t-clients-1, t-clients-2: a confirmation gave a robot's key to its copy

- **Found by:** a model tester of the clients, on real processes. No release has the [binding](k2-copied-key.md#the-machine-id).
- **Symptoms:** after `members confirm --machine none`, the replaced copy registered again and cleared the zone of the paused robot (t-clients-1).
  After a duplicate had ended, `members confirm --incarnation` made the ledger refuse the bound robot, and [admit a copy without an ID](confirm-1-copy-without-id.md) (t-clients-2).
- **Causes:** the transfer to `none` ended by erasing the binding. The confirmation read the capabilities of the last registration, which was the copy's.
- **Fix:** no confirmation unbinds a key. The ledger records the last start that presented an ID, and a confirmation keeps the bound ID only for that start.
  Otherwise the key is bound to `none`, which admits no start that the former ID refused.
- **Cost:** a robot that was confirmed as `none` needs another confirmation when its IP address changes, and when it gets an ID.
- **Test:** `TestEverySequenceOfStartsAndConfirmationsAdmitsOnlyTheOwner` compares the ledger with a specification, for every sequence of up to six starts, duplicates and confirmations among four machines.
  It fails without each of the three fixes, and passed once with seven steps. It has no loss of history, and no relay of an earlier release. Both scripts of the tester pass.

## Status

Fixed. Fixes left to try: none known.
