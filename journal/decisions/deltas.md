# Deltas of large payloads

## Problem

A change of 2% of a 4 MiB map cost all 4 MiB on each radio and each uplink. 375 robots on a radio of 300 Mbit/s needed 49 s (simulated), which is that radio's limit.
Only fewer bytes can help.

## The encoding

`go test ./internal/model/delta -run NONE -bench . -benchtime 1x` generates maps of 4 MiB, and changes 2% of their records. The maps are synthetic: an occupancy grid
as in a PGM file, a route graph in JSON, and a cloud of float32 points. The table has the size of the result, in percent of the new version.

| Map, change | zstd alone | zstd with the base as dictionary: default, better, best | Content-defined chunks: 4 KiB, 512 B | **Copies and literals** |
|---|---|---|---|---|
| Grid, one region | 3.9 | 0.19, 0.13, 0.14 | 0.13, 0.08 | 0.11 |
| scattered edits | 3.9 | 0.30, 0.22, 0.20 | 0.79, 0.20 | 0.16 |
| insertions | 3.9 | 0.38, 0.28, 0.25 | 1.46, 0.28 | 0.21 |
| reordering | 3.9 | 0.35, 0.27, 0.25 | 1.47, 0.45 | 0.37 |
| Graph, one region | 14.4 | 0.50, 0.42, 0.40 | 0.46, 0.43 | 0.35 |
| scattered edits | 14.5 | 1.56, 0.62, 0.61 | 8.69, 2.42 | 0.39 |
| insertions | 14.4 | 1.64, 0.57, 0.55 | 8.78, 2.34 | 0.76 |
| reordering | 14.5 | 2.31, 0.49, 0.61 | 11.39, 4.24 | 0.63 |
| Points, one region | 78.5 | 78.5, 1.65, 1.60 | 1.68, 1.61 | 1.60 |
| scattered edits | 78.6 | 78.6, 1.85, 1.65 | 13.43, 3.18 | 1.62 |
| insertions | 78.7 | 78.7, 1.83, 1.59 | 12.01, 3.22 | 1.54 |
| reordering | 78.6 | 78.5, 0.34, 0.05 | 23.61, 5.64 | 0.03 |
| The graph in gzip, any change | 99 to 100 | 62 to 100 | 71 to 100 | none |
| Encoding, ms, on a shared machine | 25 to 323 | 33 to 244, 45 to 435, 134 to 693 | 55 to 214 | 7 to 36 |
| The decoder's memory | | The base, and 4.6 MB more | Not built | 0.7 MB |

| Option | Judgment |
|---|---|
| The dictionary of `klauspost/compress/zstd` | As small as any from the level "better". The default level finds nothing of an incompressible base of this size. The library needs the base in memory, and a window as large as the payload: 9 MB for 4 MiB, on a robot that otherwise needs 12. |
| Content-defined chunks | Bounded memory, but each edit costs a whole chunk. With 4 KiB it misses the target of 6% in 6 of 12 cases. |
| **Copies and literals, compressed by zstd** | An index of the base's blocks of 32 bytes finds the matches, which grow byte by byte. The decoder reads the base from the disk. It takes about 230 lines and no new library. |

No method helps with a compressed file, so the manual says to publish maps uncompressed. The first column shows a gain that is not built: a whole grid or graph would shrink to 4 to 15%.

## Naming the base

| Option | Judgment |
|---|---|
| The message names its bases | It needs a field in the ledger, the feed and the export, and the ledger knows only what a device has confirmed. |
| **The receiver names the digest that it holds** | One more round trip. No stored format changes, and a wiped or rolled-back device is right by construction. |

The subject `NAME@VERSION` tells a device which payloads to keep, and a relay which earlier payload to name. Artifacts have such subjects, and any publish may.

A delta is a blob with its own digest. So it is pulled, resumed and [forwarded between sites](forwarding.md) like any payload, and a relay passes it to devices before it has rebuilt the version itself.
A rebuild writes the same blob as a transfer, so the only path to a receipt still checks the canonical digest.
A gateway encodes in a job, one delta at a time. Its loop takes 128 KiB of a result or a rebuild at a time.

## Results

All are simulated. `scenarios/targets/delta-site.yaml`, 375 robots:

| | Longest delay, s | Closure p99, ms |
|---|---|---|
| No change, seeds 1 to 3 | | 54.6, 55.8, 55.3 |
| All robots at once, seed 601, with changes of 1.5% | 1.3 | 90.8, against 54.0 |
| **A relay spreads its offers over 2.5 s,** seeds 1 to 3 | 3.4, 3.1, 3.1 | 60.6, 62.3, 62.2 |

The robots got 2.0% of the bytes. A delta ends before the delay window has adapted, so 375 slow starts filled the radio's queue.

`scenarios/targets/delta-fleet.yaml` with 20 sites and 100 closures a second:

| | Longest delay, s | Closure p99, ms |
|---|---|---|
| No change, seeds 1 to 3 | | 147, 147, 185 |
| The origin sends each site a delta of 65 KB at once, seed 602 | 1.3 | 256, against 207 |
| **Deltas are forwarded from 16 KiB, and paced at 4 Mbit/s,** seeds 1 to 3 | 1.1, 1.1, 1.1 | 153, 149, 156 |

With 60 sites a change takes 1.2 s, and the WAN carries 2.0% of the bytes. Closure p50 is 138.8 ms against 138.0, and p99 171 against 235.
About 1% of these closures lose a packet on the WAN, so the p99 of one run jumps by a retransmission in either direction.

## What failed

- The first run with 60 sites never delivered the change. The other gateways of a site pulled the whole version from the one that waited for the delta, so they could stall and turn to the origin.
  And a referred pull left its tree after 3 s without a byte, so a congestion of the origin sustained itself. I changed both, and did not trace which came first.
- 2 of 40 seeds of `lab/mutation/testdata/deltas.yaml` delayed a healthy device by up to 6 s. After the origin's leader died, each relay on the path waited for its own timeout,
  and asked relays that could not have the delta. A delta now has one source, and its loss travels down at once.
- A rebuild that paused on a full disk kept the files of its base, which the whole version needed. Found by reading the code.

## Not built

- A delta from a base that no gateway on the path has. The device gets the whole version.
- A delta for devices while the site itself gets the whole version over the WAN. The gateway would have to hold them back until it knows whether the two versions are related.
- Deltas in the C leaf.
