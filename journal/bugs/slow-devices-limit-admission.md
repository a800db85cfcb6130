# Slow devices stopped the publishes to healthy ones (toverload-01 to 03, 05)

A model tester found these in [admission by the queueing delay](../decisions/admission-by-queueing-delay.md), before its release. No site lacked CPU time.
The figures are from real processes on a shared machine, with 3 gateways and up to 24 devices, and seed 2. Each is the longest delay at a healthy device, including the wait for admission.

| ID | Trigger | Before that rule | With it | Fixed |
|---|---|---|---|---|
| toverload-01 | 100 messages of 8 KiB a second to throttled robots, beside small ones to scanners | 0.8 s | 484 publishes to the scanners were never accepted | 0.8 s |
| toverload-02 | Closures and updates to throttled robots, beside a rare publish to scanners | 0.5 s | 6.9 s | 0.4 s |
| toverload-03 | Closures to one throttled robot, beside 400 publishes a second to single scanners | 0.4 s | 1,389 were never accepted | 0.4 s |
| toverload-05 | Closures and 100 broadcasts a second to robots whose syncs take 200 ms, from the leader's start | 1.3 s | 7.9 s | 7.2 s: open |

## Causes and fixes

| ID | Cause | Fix |
|---|---|---|
| 01 | The minimum rate ended when every target *of the backlog* was late. Healthy devices were not among those. | It ends only if the backlog addresses 95% of the site's connected members. |
| 01 | Publishes that waited for the limit to grow made the site count as overloaded, which slowed that growth. | Growth is slow only for 1.5 s after a late closure. |
| 02 | Only a later confirmation shows that a late closure is the fault of its targets, and the full window admitted no later message. | Every 500 ms, one `normal` publish passes if the backlog has nothing for its selector. |
| 03 | Messages to under 4 devices overtake no closure. The limit fell to one publish for each commit. | The limit is at least 32 datagrams. |
| 05 | A busy device first ends its previous sync. The second sync counted as a queue, for as long as the load lasted. | The baseline is twice the shortest delay less 60 ms, if that is more. |

`TestSlowDevicesDelayNoOther` in `lab/sim` fails without any one of the five. With broadcasts that start 10 s after the leader, the last lowers the simulated delay from 15.8 to 0.7 s.

## Cost

In an overload, two more publishes a second can pass. An overload of only some classes keeps the minimum rate unless a closure is late or a gateway reports saturation.
A leader whose shortest closure takes over 60 ms tolerates a longer queue.
The simulated overload of `lab/sim/overload_test.go` is unchanged: 63 and 54 broadcasts a second, at a closure p99 of 231 and 277 ms. An overload was not measured again on real processes.

## Open

A new leader assumes for 5 s that a closure takes at most 240 ms. Slower targets make it shrink the limit, and the publishes that have waited then need several seconds more.
Targets whose delay varies by hundreds of milliseconds look like a queue at any time: with 300 ms of jitter on every robot, simulated publishes to them waited up to 18 s.
The doubled baseline was the attempt. The delay alone does not tell these sites from a leader that starts in an overload.
`TestSlowDisksOfAllTargetsDelayNoPublish` is the expected failure.
