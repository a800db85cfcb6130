# The cost of each interface

## Problem

An operator, a Go program and a program with only HTTP should see the same system. Nothing had compared them.

## Measurement

`go test ./e2e -run XXX -bench Interfaces -benchtime 9x` starts `scenarios/small.yaml` (60 processes, gateways emulated at 1 Gbit/s)
and alternates the three interfaces against one gateway. A publish is timed until it is accepted, with a new random payload each
time. HTTP and the client reuse a connection; the command is a new process. These are medians of 9 in ms, on 16 cores of an AMD
EPYC with a load average between 25 and 40 from other work, so they compare interfaces and are no best case.

| Operation | HTTP | Go client | Command |
|---|---|---|---|
| Status | 3.6 | 3.3 | 23 |
| Peers (60) | 4.4 | 4.5 | 29 (a status and the peers) |
| Members (20) | 4.4 | 4.0 | 22 |
| Publish 64 B | 5.8 | 6.5 | 28 |
| Publish 1 KiB | 6.5 | 5.7 | 26 |
| Publish 16 KiB | 6.7 | 6.4 | 25 |
| Publish 256 KiB | 17 | 18 | 38 |
| Publish 4 MiB | 98 | 99 | 163 |
| Publish 64 MiB | 1,403 | 1,355 | 1,726 |

The client costs nothing over HTTP. Sending 64 MiB to two other voters at 1 Gbit/s takes 1,074 ms, so the gateway is within 30% of that.

## The worst gap

The command was about 350 ms behind at 64 MiB. It read the file with `io.ReadAll`, which allocates as it goes and then copies. It
now allocates once, from the file's size. Old and new binaries, alternating, 7 runs each:

| Payload | Median ms (range) | CPU ms | Peak memory, MiB |
|---|---|---|---|
| 4 MiB, before | 172 (146 to 590) | 101 | 24 |
| 4 MiB, after | 171 (149 to 389) | 92 | 18 |
| 64 MiB, before | 1,805 (1,633 to 2,741) | 677 | 172 |
| 64 MiB, after | 1,637 (1,328 to 2,460) | 554 | 78 |

That closes about half of the gap at 64 MiB, with overlapping ranges, and nothing at 4 MiB. The rest is the read, which does not
overlap the upload. Not tried: mapping or streaming the file. A retry must send the same bytes under the same idempotency key,
and only a copy in memory guarantees that if the file changes.

The command's fixed 20 ms are mostly its start: `kernwick version` takes 13 ms here and `/bin/true` 2 ms. No package's
initialization exceeds 1 ms, so there is no single fix. A program that publishes often should use the client.
