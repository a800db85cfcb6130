# A reserve on each disk

## Problem

Every way out of a full disk needed a write: a vote, an expiry, a commit, or the copy of a compaction. Earlier fixes added one way around that at a time
(discarding without a write, asking the leader), and model testers found seven more states that never ended. [The manual](../../docs/internals/storage.md#a-full-disk) describes the result.

## Options

Only the chosen ones were built.

| Option | Judgment |
|---|---|
| A limit by `statfs` alone | It protects against the node's own payloads, and not against another program |
| Preallocated segments that are renamed into use | No other program could take them. But snapshots, pages and the charter are not segments, and a used one must be zeroed again, since recovery relies on zeros. |
| Holes punched into segments | No copy is needed, but released recoveries report a hole as corruption or end the segment there |
| **One preallocated file, truncated by the write that needs space** | Chosen. No format changes, every writer gets it through `store.FS`, and `fallocate` writes nothing to flash. |

A reserve alone only delays the stop, because the payload that filled the disk is in the batch that would use it.

| Option for that batch | Judgment |
|---|---|
| Fail it, and let each owner discard its part | A gateway would no longer forward payloads from memory |
| A second log for small payloads | The converter of 0.4.0 reads only one |
| **Classes of records. The log postpones those that lack space.** | Chosen. A batch with payloads costs one `fstatfs` in its job. A batch of the Raft log, or of closures alone, costs no system call. |

An inbox stays correct when records overtake each other, because a message's class is never lower than that of its extents, no record overtakes its own class,
and recovery already stops a sender's chain at a missing record.

## What failed on the way

- With a margin of a sixteenth of the reserve, a "full" disk of 100 MiB kept over 1 MiB unused. The margin is now at most 256 KiB.
- A publish of 40 MiB filled and freed each disk at every attempt, and the command was still retrying after 120 s. A gateway now compares a payload above 8 MiB with its free space first. The command then fails after 40 s.
- Compaction ended as soon as one payload fitted: 73 MiB of expired payloads stayed on a disk with 0.5 MiB free. It now continues for 10 s.
- Another site's payloads made all gateways report themselves as stale, and every robot lost its permit. A voter now stays fresh if no other has space.

## Measurements

Three gateways with ext4 disks of 256 MiB and a robot with 64 MiB, on loop devices of a busy machine. Another program filled all four. For 100 s, one client closed and reopened a zone, and sent a `safety` message after every tenth closure.

| The other program | Closures, failed | Median | Smallest reserve of a gateway after 90 s | Publishes resumed, after its file was deleted |
|---|---|---|---|---|
| Wrote once | 1,524, 0 | 25 ms | 31.3 MiB | 2.7 s |
| Took all free space every 50 ms | 1,510, 0 | 25 ms | 26.4 MiB | 2.7 s |

The second gets what a write has released and not used, so it drains a reserve at that load in about six minutes, by extrapolation. Closures on a healthy disk were not timed.

## Costs

- 32 MiB on each gateway and relay, and 4 to 24 MiB on each leaf, or a quarter of the free space if that is less.
- `examples/robot` grows by 45 KB.
- While no majority has space, small publishes below `safety` get 503. They used to be accepted until they had stopped the site.
- The audit log uses no reserve, since it never returns space. It fails as before, but closures now continue meanwhile.

## What remains

- A payload's pin lasts 23 s from its publish, so one with a retention under 13 s frees its space more than 10 s after its expiry. A shorter pin would need a shorter confirmation, which protects accepted payloads. Ending it when its message expires is wrong, since a second publish of an equal payload may rely on the same confirmation. No fix was tried. It is the known issue brief-retention.
- The reserve is finite. A voter that is full beside a healthy majority keeps storing small messages. If it runs out it fails as before, and a restart gives it the last quarter for a cold start.
- The random simulations and the emulator fail every write for `disk_full`, and have no reserve. Only the tests named in the bug entries use one.
