# A new data directory or snapshot could vanish in a power loss

Known from a model review of [assumptions](../reviews/assumptions.md), by reading: a process that is killed between `mkdir` or `rename` and the sync leaves an entry that the next start takes for durable.

**Fix.** Each start syncs the data directory and its parent. Each level of a new path is synced before the next is created, so only the deepest existing one can lack its sync.
A failure of these syncs is ignored, because a node must start on a read-only or failing disk.

**Cost.** Two syncs for each start.

**Test.** `TestOpeningAnExistingDirectorySyncsItAndItsParent` traces the system calls. No power loss was injected.
