# random-2: ten of 10,000 random simulations miss P5 (open)

- **Found by:** `kernwick lab sim --random --seed 9600000 --runs 10000` at `e45d536`, with 74,852 faults and 3.5 million deliveries. No other promise was broken.
- **Symptom:** a delivery is late by up to 0.9 s with the seeds 9601880, 9603068, 9603181, 9605869, 9606205 and 9608694. A zone is clear up to 0.5 s late with 9601059, 9603213, 9605033 and 9607905.
  Seeds 202, 8300469, 8500750 and 8501590 missed it on earlier commits.
- **Cause:** not traced. Some may be [random-1](random-1-clearance-waits-for-dead-leaf.md) or [K28](k28-lost-packets-hold-credit.md).
- **Test:** `TestCombinedRandomFaultsAddAtMostTwoSeconds` is the expected failure. It needs one of these 14 seeds to miss P5, and to pass without its faults and changes of voters.
  All 14 do at `cf77366`, with the same violations for a `GOMAXPROCS` of 1, 3 and 32, and with `GODEBUG=cpu.all=off`, on amd64.
  A seed's outcome can change with unrelated commits, but 7 of the 14 also fail at `6ac1ff5`. If all pass, search new seeds before you take the bug for fixed.

## Status

Open, and no fix was tried.

## Further seeds, not traced

| Seed | Commit | Miss |
|---|---|---|
| 143 | `6e560099` | All five gateways of a site lose power just before another site's publish. A robot confirms 21 ms too late. |
| 9100105 | `c6ae9105` | A borrowed voter's site loses power. A zone of the borrowing site is not clear 2.4 s after its close. |
| 9503965 | `8d02c9a2` | A zone is not clear 2.04 s after its close. With the next row and [random-4](random-4-late-duplicate.md), these are the 6 failures of 4,000 runs from seed 9500000. |
| 9501754, 9502428, 9502548 | `8d02c9a2` | A zone is not clear 2.3 to 2.6 s after its close. Each site has under 8 devices, and a scanner was killed at about that time. The [clock challenge](k13-stopped-quorum-clocks.md), which waits for half of the sampled devices, was the cause of the first and the third, which now pass. The second follows a cold start of the ledger, and has no deadline to prove. |
| 9700343, 9701632 | `c24628f9` | Deliveries that are 0.6 and 0.8 s late: the only failures of 2,000 runs from seed 9700000. |

## Traced from the nodes' logs

Seeds 143, 9100105 and 4227 pass at `505b35e0`, so they were not traced.

| Seeds | Kind | Why it stays |
|---|---|---|
| 9700343 at `505b35e0`, 9800303, 9820466, 9830102 | A device restarts within a second before its site's ledger is lost with a disk. Its start is not registered, so its receipts for *other* sites' messages wait for the recovery. | Without a registration, a copy of its key could confirm for it |
| 9701632 at `505b35e0` | The leader is wiped just after a change of voters. A burst of loss then interrupts the only quorum, across the WAN, and its leader is deposed. The next election takes 1.2 s. | Not fixed. The links are idle meanwhile. Probably only the deposed leader has the best log, and it waits for its penalty. |
| 9830050, 9830443 | Bursts of loss close a scanner's link for 0.6 to 0.9 s of a transfer | Each lost window keeps its credit for 1 s |
| 9830480, also at `505b35e0` | A zone is clear late beside a change of voters, a rollback of the leader and three dead scanners | Not traced |
| 9810103 | A site's only gateway is killed during a burst of images | [K29](k29-stays-on-fallback.md) |

These causes are inferred from the faults and the nodes' logs. At about `c83d67df`, 6 of 1,600 runs miss P5: 500 from seed 9810000, 600 from 9820000 and 500 from 9830000.
One more has a [late duplicate](random-4-late-duplicate.md). At `505b35e0`, 4 of the same 1,600 fail, three of them among these.

At `27331b6f`, 4 of 2,000 runs from seed 31000000 miss P5, and none breaks another promise. They are not traced: 31000536, 31000565 and 31001486 have a delivery that is 0.2 to 0.6 s late, and 31001974 a zone that is not clear after 2.2 s.

At `32782d44`, 17 of 10,000 runs from seed 14100000 miss P5, by up to 2.5 s, and none breaks another promise. They are not traced. 14104260, 14109230 and 14109507 have a late clearance.
The late deliveries are in 14100656, 14100861, 14100881, 14102783, 14103278, 14103505, 14106867, 14106878, 14106931, 14107118, 14107370, 14108226, 14109004 and 14109157. In 11 of these, the first one is between sites.
