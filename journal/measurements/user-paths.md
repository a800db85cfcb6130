# Timing every path that users call

## Problem

Only closures had been timed. The benchmarks in `e2e` now cover sizes, fan-outs, ten times the usual rate and a full ledger.
[docs/reference/performance-interfaces.md](../../docs/reference/performance-interfaces.md) has the method and the current figures. The machine ran other work throughout.

## Gaps, worst first

| Gap | Before | Change | After |
|---|---|---|---|
| An hour of retention | 507 at 190,000 messages | [Compact messages](../decisions/ledger.md#an-hour-of-retention) | 675,000 fit |
| 1,500 publishes/s on a full ledger, p99 | 1,769 and 7,999 ms | Fewer allocations, and more room for the collector | 61, 1,899 and 16,929 ms |
| A small publish during a 64 MiB upload, slowest | 67, 108 and 459 ms | The payload is stored in slices | 12 and 16 ms |
| `kernwick status` of 37,980 pending targets | 425 ms | It reads only the 500 peers that it prints | 22 ms |
| `kernwick publish --wait 0` to them | 494 ms | The same | 28 ms |
| `Client.AllPeers` of them | 296 ms | Pages of 10,000: 4 requests instead of 38 | 237 ms |

Status (1 ms) and all peers through HTTP (110 to 160 ms) met their targets without a change.

## A full ledger at ten times the rate

The live heap is 343 MB, so each collection marks for about 2 CPU-seconds, and only 70 MB were free below the soft limit. The leader allocated
60 MB a second, 40 KB for each publish, and the collector took 55% of its CPU. A sixth of that was two copies of every Raft message, which now go through
reused buffers, and a tenth was link buffers. The audit queue is reused as well. The changes were not timed separately.

**The gap is not closed.** The best run is from a period in which the machine was twice as fast as in the other two, and the runs before the change
lie between, so they show no gain by themselves. Once the leader falls behind an open-loop client, each waiting
request holds a connection and two stacks, which makes the collector run more often; it reached 938 MiB. Not built: a 429 above some number of waiting
publishes. It would also refuse the burst that follows every election.

## Large uploads

The core copied the whole payload to the store under its lock.

| 64 MiB | Slowest small publish, ms | Upload, ms |
|---|---|---|
| One piece | 67, 108, 459 | 1,079, 1,145, 2,087 |
| Slices of 256 KiB, pausing at 32 MiB unsynced | 51 | 1,541 |
| **Slices, pausing at 8 MiB** | 12, 16 | 1,308, 1,318 |

Slices alone left the doubling of the log's write buffer, which copies up to 32 MiB at once. The upload is about 200 ms slower, because replication starts after
the last slice. Starting it earlier would make a leader pull the missing ranges from voters that are waiting for them.

## Left as it is

`--json` with 37,980 peers or members takes 430 ms, of which the gateway needs 110 to 130. The rest is in the command, which decodes the JSON and encodes it again.
