# Assumptions about dependencies

A model review compared the code with the source of each dependency. `review.md` has the first pass, whose fixes still hold.
A row without a test or a measurement rests on reading alone.

## Mismatches

| Assumption | What is true | Fix |
|---|---|---|
| What the CBOR library encodes, it can decode | Only decoding has the limit of 131,072 elements. A 1 MB body with 140,000 zones for one robot was committed and then skipped as undecodable. Through a follower it closed the link to the leader about once a second. The caller got a 503 after 5 s. A `position` token was enough. | The API refuses more than 65,536 elements with a 413. `TestEveryAcceptedBodyCanBeDecodedByTheLedger` |
| A file that was written and closed survives a power loss | It needs `fsync`, and so does its directory. `init`, `enroll` and `sites add` synced only the authority's key. `enroll` changes the roster first, so a member could be left with empty credentials. | Every file and directory is synced. `TestEveryCreatedFileAndDirectoryIsSynced` reads the calls from `strace`. |
| Syncing the destination makes a rename durable | POSIX promises nothing about the source directory. The spool also created its directory without a sync, and trusted a state file whose rename the previous process had not synced. | Three more syncs. No test: the spool uses the real file system. |
| `int` holds a file offset | Not on armv7. `store.MemFS` panicked in two tests under `qemu-arm`. The real file system was not affected. | The offset is clamped before the conversion. |

`init` of 37,980 nodes takes 26.9 s with the syncs and 11.2 s without (one run each, 4 cores of a shared machine). The lab omits them.

## Matches

| Subject | Source | Checked |
|---|---|---|
| Raft: responses | raft 3.7.0, `rawnode.go` | Every response that depends on storage arrives in a `MsgStorageAppend`, even one without entries. They are released in order, after the sync of all earlier writes. So a node that is rebuilt on unsynced entries still acknowledges only durable ones. |
| Raft: applying | `applyUnstableEntries` | With `AsyncStorageWrites`, entries are applied only once their append is acknowledged. A stored commit index is used only if its entry was recovered. |
| Raft: reads | `read_only.go` | The library numbers its heartbeats itself, so a delayed answer cannot confirm a later read. Our contexts are unique too. |
| Noise: nonces | flynn/noise 1.1.0, `cipher_suite.go` | Four zero bytes and a big-endian counter, as ours. Each direction has its own key, and a retransmission gets a new number. A repeated request gets the stored reply, not a second encryption. |
| Noise: rollback | `state.go` | It restores only the chaining key and the hash. That suffices, because the IX reply derives a new key before its first decryption. |
| Noise: rekeying | | There is none. A link closes at 2^28 packets or fewer, far below the wrap of the 32-bit number. Ephemeral keys come from ChaCha8, seeded from `crypto/rand` at each start. |
| zstd | Decoder options | An inbox decodes into a buffer of the header's size, at most 1 MiB, with `WithDecodeAllCapLimit`, and then hashes it. Audit frames are limited to 4 MiB. |
| Bitmaps | `memberset.Read` | At most 65,536 members, which is 8 KiB. Runs cannot overlap or pass the end. Leaves send no sets. |
| CBOR in snapshots | | At most 65,536 members and 3 x 16,384 nonces, both below the limit. |
| Kernel AIO | `struct iocb` | The layout matches. A failed submission falls back to `fdatasync`, and a negative result is an error. |
| Failed `fsync` | | The segment is never written or synced again. A start rewrites the last batch before it syncs it. |

### Socket buffers

A loopback socket with the stock limit (212,992 requested, 425,984 granted) was filled without reading, on Linux 7.3.

| UDP payload, bytes | 26 | 60 | 100 | 200 | 700 | 1,200 |
|---|---|---|---|---|---|---|
| Datagrams held | 512 | 512 | 512 | 332 | 184 | 184 |
| Credit that they cost, bytes | 27,648 | 45,056 | 65,536 | 75,696 | 133,952 | 225,952 |

So a robot's 64 KiB hold for datagrams of at least 100 bytes. Smaller ones are acknowledgements, probes and notes, which a paused
device does not get in such numbers. Real network drivers were not measured.

## Left as they are

- A process that is killed between creating a data directory and syncing its parent leaves that entry unsynced, and the next start does not repeat the sync.
- A voter that is killed between the rename of a snapshot and the sync of the directory may lose it in a power loss soon after. That is an old disk, which a ledger tolerates.
