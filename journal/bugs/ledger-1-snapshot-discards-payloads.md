# A downloaded snapshot discarded the last copy of accepted payloads

A model tester of the ledger found it on real processes. With one lost disk and three other overlapping faults, about 67 accepted messages stayed `pending`, and no node had their payloads.

**Cause.** A payload of up to 16 KiB is durable only in the Raft log until the payload store's background write. A voter's own snapshot waits for that write.
A downloaded one replaced the log at once, also entries that a restarted voter had not applied yet. Its source had no payloads either.

**Fix.** Before a downloaded snapshot, or the genesis state after a diverged history, replaces the log, `PrepareReplacement` writes every inline payload of the log
to the payload store and syncs it. Each keeps a reference until the replica is current.

**Cost.** One decoding of the log on the core, and one sync, for each download. A voter whose payload store fails installs no snapshot meanwhile.

**Test.** `TestDownloadedSnapshotKeepsTheInlinePayloadsOfTheReplacedLog`.
