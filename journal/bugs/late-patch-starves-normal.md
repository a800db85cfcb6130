# A late patch starves normal messages

**Found by** the simulator: `kernwick lab sim scenarios/targets/catch-up.yaml --seed 3` had a longest healthy delay of 2,588 ms, against a limit of 2,500.

**How it showed.** A wiped robot requested an old patch. For over 2 s its relay then sent about 1.1 MB/s of bulk chunks, and as little as 25 KB/s of the waiting `normal` offers.
The robot had its primary 28 ms after its start and kept it, so relay selection had no part in this.

**Cause.** A priority inversion in `getClosureReserve`. Beside closures, normal data leaves 5,000 bytes of a leaf's window free, but bulk data
does not while a patch is late. On a window-limited link, bulk data therefore kept the bytes in flight above the limit for normal data.

**Fix.** While a late patch has bulk data waiting, normal data has the same limit, so the order of classes decides.

| Seed of `catch-up.yaml` | 1 | 2 | 3 | 4 | 9 | 17 |
|---|---|---|---|---|---|---|
| Longest healthy delay before, ms | 1,840 | 1,590 | 2,588 | 1,902 | 2,148 | 1,953 |
| After | 1,702 | 1,563 | 1,656 | 1,933 | 1,738 | 1,862 |
| Longest closure before, ms | 125 | 97 | 94 | 106 | 108 | 129 |
| After | 147 | 104 | 201 | 98 | 100 | 99 |

**Cost.** The limit on bytes in flight is unchanged. Closure p99 was 68 to 74 ms in these runs, and is 60 to 78 ms. The closure of 201 ms came 2 s after a wipe, and was not traced.

**Test.** `TestLatePatchDoesNotStarveNormalData`. Without the fix, its normal messages are still queued after 500 ms.

## Status

Fixed. Fixes left to try: none known.
