# What the fixes of 0.5.0 cost

## Closures and clearances

`1fa760ee` (0.4.0) alternated with `e53db352`, the older one first, on a fresh 32-core AMD EPYC virtual machine, without a warm-up run. Every run is listed.
`e53db352` has the fixes for permits, calls, rollouts, trust, commits, full disks and removals. It lacks most of the later fixes that their model testers made.

```sh
for name in site site-zones; do ./kernwick lab run scenarios/$name.yaml --seed $SEED --report $name.json; done
```

Times are in ms. CPU time and the wait for the host are in seconds, and the wait covers both scenarios.

| Commit | Seed | `site`: closure p50 / p99 | CPU of gateways / devices | `site-zones`: clearance p50 / p99 | CPU of gateways / devices | Wait for the host |
|---|---|---|---|---|---|---|
| `1fa760ee` | 9501 | 1,569 / 40,097 | 343 / 415 | 430 / 3,084 | 202 / 293 | 1,955 |
| | 9502 | 55.0 / 70.9 | 166 / 169 | 182 / 3,073 | 199 / 290 | 3.3 |
| | 9503 | 54.2 / 67.9 | 161 / 165 | 177 / 3,078 | 206 / 298 | 3.4 |
| `e53db352` | 9501 | 54.4 / 69.7 | 164 / 165 | 249 / 3,070 | 198 / 280 | 2.0 |
| | 9502 | 54.7 / 86.0 | 163 / 164 | 252 / 3,075 | 206 / 296 | 7.3 |
| | 9503 | 54.7 / 70.2 | 173 / 174 | 189 / 3,077 | 203 / 292 | 3.7 |

- The first run of `1fa760ee` lost 52% of its CPU time to steal in `site`, and 8% in `site-zones`. It failed with 4,606 violations, whose rules were not recorded. It says nothing about the fixes. No other run had a violation.
- The closure p50, both CPU times and the clearance p99 are unchanged. One closure p99 of three is higher.
- **The median clearance is higher in both valid pairs,** by 70 and 12 ms. Two pairs do not establish a difference, and the cause was not sought.

## Memory of a ledger

`TestPublishesAreRefusedBeforeTheirMemoryExceedsTheLimit` failed with 45.9 MB, where it allows 43.1 MB and 0.4.0 took 42.7 MB. Its publishes had no ticket, so the ledger now [remembers the last 16,384](../bugs/calls-late-copies.md).
That cost is fixed: 1.85 MB for the table in a heap profile, and probably as much for its snapshot.

**Changed check:** the publishes now carry a ticket, as those of both clients do. The limit and the allowance of that case are unchanged, since a larger allowance would hide 19 bytes for each message. A second case sends no tickets, and allows 3.5 MiB for the nonces.
