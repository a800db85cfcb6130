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
- **The median clearance is higher in both valid pairs,** by 70 and 12 ms. Two pairs do not establish a difference.

### The median clearance has not regressed

`1fa760ee` alternated with `47758758`, which has those fixes and the later ones, on the same seeds. Each run had 40 s of `site-zones.yaml` and a drain of 4 s, so some ended with a patch pending.
Steal was at most 0.5%, the wait for the host 26 s in all, and no run had a violation.

| Commit | Seed | p30, ms | p40 | p45 | **p50** | p55 | p60 | p70 | p80 | Simulated p50, 60 s |
|---|---|---|---|---|---|---|---|---|---|---|
| `1fa760ee` | 9501 | 120 | 174 | 200 | **235** | 310 | 376 | 603 | 1,221 | 123.6 |
| | 9502 | 107 | 140 | 155 | **172** | 205 | 281 | 515 | 1,270 | 129.0 |
| | 9503 | 103 | 139 | 160 | **184** | 216 | 277 | 438 | 1,283 | |
| `47758758` | 9501 | 96 | 136 | 153 | **174** | 205 | 260 | 440 | 1,209 | 125.3 |
| | 9502 | 112 | 149 | 168 | **198** | 250 | 325 | 530 | 1,255 | 127.1 |
| | 9503 | 112 | 145 | 167 | **194** | 239 | 307 | 450 | 1,284 | |

The newer commit's range lies within that of the older one, which now has the highest run. The simulator, which ran `6c470a40` as the newer commit, differs by 2 ms in either direction.
The median is a poor measure of this scenario. Without device faults [p99 is about 200 ms](../decisions/door-latency.md#real-processes), so about half of its doors wait for a paused or throttled robot.
The distribution is steep there: five percentiles move the figure by 20 to 75 ms.

## Memory of a ledger

`TestPublishesAreRefusedBeforeTheirMemoryExceedsTheLimit` failed with 45.9 MB, where it allows 43.1 MB and 0.4.0 took 42.7 MB. Its publishes had no ticket, so the ledger now [remembers the last 16,384](../bugs/calls-late-copies.md).
That cost is fixed: 1.85 MB for the table in a heap profile, and probably as much for its snapshot.

**Changed check:** the publishes now carry a ticket, as those of both clients do. The limit and the allowance of that case are unchanged, since a larger allowance would hide 19 bytes for each message. A second case sends no tickets, and allows 3.5 MiB for the nonces.
