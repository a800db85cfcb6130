# Flash writes of `kernwick receive`

## Problem

`receive` made seven syncs for each message. The target was twice the node's own writes.

## Method

One robot got the messages of a mean zone of `site.yaml` for 60 s: 17 a second, of which 6.5 are `safety`. Its directories were alone on an ext4 loop device,
whose counters give the figures. Patches are scaled from one of 4 MiB. Another program deleted each file. One run each, on Linux 7.3.

| Design | Written per day | Times the node's | Cache flushes per day |
|---|---|---|---|
| `node --discard` | 14.5 GB | 1 | 1.3 million |
| The first release | 216 GB | 14.9 | 13.2 million |
| **Batches: one a second, and at once for a safety message** | **47.7 GB** | **3.3** | 4.1 million |
| The same, if nobody deletes the files | 51.8 GB | 3.6 | 4.0 million |
| `--safety-batch-interval 1s` | 26.6 GB | 1.8 | 3.0 million |
| Both intervals at 3 s | 23.9 GB | 1.6 | 2.8 million |
| Prototype: files are renamed into view without a sync | 25.4 GB | 1.8 | 1.9 million |

A batch costs one journal commit. `sync_file_range` allocates the blocks of every file before the first `fsync`. The cursor overwrites
one of two files in place, and the renames share the next batch's commit.

## The limit

A block for each file and a second copy of each patch add about 9 GB a day, which makes 1.6 times the node's writes before any metadata.
A new file is durable only after a commit of at least five blocks: descriptor, inode, bitmap, group descriptor and commit record.
For 6.5 closures a second that is 11.5 GB a day more. No design that shows each closure at once, as a synced file, gets below 2.4.

## Choice

The default misses the target, because both designs that meet it give something up.

- Delaying closures lets a zone be clear on `delivered` a second before the robot's program can read the closure. It is an option.
- The prototype relies on ext4 committing metadata in order. A file that a program has read can then vanish in a power loss, and on a file system
  without that order it can come back empty. It had no recovery for either.

The chosen design needs only an atomic rename, as the first one did.
