# Trusting a data directory

A model review found three ways to a false receipt. In each, every system call had succeeded.

## A rewrite after a failed sync

Recovery wrote the last batch again in place and synced it. That assumed that a failed `fdatasync` only marks the pages as clean.
Current ext4 also leaves the extent unwritten, and a later write and sync do not convert it.

| Option | Result |
|---|---|
| `POSIX_FADV_DONTNEED` before the scan | Not built: the call is only advisory |
| Read the tail with `O_DIRECT` | Not built: not every file system supports it |
| Copy unproven frames to a new segment | Chosen. It was already the path for a failed rewrite, so recovery became shorter. |

On Linux 7.3.11 in QEMU, ext4 ran on a thin pool that became full. The node was restarted, and then the power was cut. The first
release confirmed 64 closures and had 63 on disk. With the copy, all 64 were on disk. With the lost range in `MemFS`, the existing
random crash test failed at once, so the fault model was the gap.

Recovery also took every older segment for durable once a newer one had a proven sync. That is wrong if the copy of a record was
released and deleted while the original is still in the page cache. Now only a frame's own segment can prove it.

The cost: on a full disk a rewrite in place succeeded, and a copy does not. After a crash, the last batch then waits for free space.
Audit files had the same fault in another form: the next process appended an index to a file whose last block may have failed.
Snapshots and the spool already wrote new files.

## Files that disappear

| Option | Result |
|---|---|
| Link count of the synced file | Misses a renamed directory, and payload extents in an older segment |
| inotify | The default limit is 128 instances for each user, and the lab runs 600 nodes |
| `statx` of every file after each sync | 11 µs with 4 files, but 2.5 to 2.8 ms with 1,000, which is a gateway with 16 GiB of payloads |
| `statx` of the directory, and of the files only if its time has changed | Chosen: 2.1 to 2.3 µs and no allocation, with either number of files |

A write of 1 KiB and its sync took 580 to 770 µs on the same busy virtual machine (`go test ./internal/storage/store -bench . -cpu 1`, three runs).
Two changes within one tick have the same time, so the full check repeats for 20 ms after a change, and once more.

The first plan was to treat the loss as a failed write, and retry in a new file. But that retry succeeds, and confirms a message
whose extents are gone. The error is therefore permanent and stops the node. A start already handles an empty disk, and withdraws
the node's confirmations.

## Another node's directory

A claim covers a range of sequences, so a copied inbox confirms messages that went only to its new host. The file `owner` prevents
that. It holds the signed certificate, whose signature tells damage from another owner. On a disk that fails at the first start, no
other file is created before it.

Directories of the first release name no owner. I expected the stored relay list to identify the site, but a leaf stores one only
after a roster change.

| Option | Result |
|---|---|
| Refuse or empty them | Loses uncommitted messages and the application's state in every upgrade |
| Claim nothing from before the adoption | Standing closures would block their zones after each robot's upgrade |
| Fetch all retained messages again | Costs each robot a wipe's traffic, and the foreign cursor would still hide the missed closure |
| Search for proof that it is foreign | Chosen: file names, rosters in the directory log and the ledgers, the relay list, and the inbox's positions |

Only a relay can check the positions, since only it knows the targets. That also covers robots that run the first release. The relay
ignores such a device instead of closing its link, which would send it to a fallback gateway that has not loaded the feed. A relay's
own inbox waits for the feed for the same reason.

Until the adoption, an Attach also lists the uncommitted messages that the inbox held at its start, within its 16 KiB. They precede their sender's
position, and a relay of either release resumes at the last ID of a sender. Without them, a copy whose last message targeted both robots confirmed an earlier one that it lacked.
The ends of older claims would outlast a commit, but they prove nothing: a refetch can split a run at a sequence that targeted another device.

What remains: a copy without such a record, as after its application has committed them and the node has restarted, whose last message of every sender also targeted the new host, has expired, or is unknown to the relay. Once
committed records are deleted, such a copy can hold the same records as the host's own directory would.
A voter's copy of another voter's log is safe, because no vote is stored and each start is treated as a restored disk.
