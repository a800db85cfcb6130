# A priority mark for safety datagrams

## Problem

On Wi-Fi, closures waited in the same queue as patches. Safety data now has DSCP 40 (CS5). That maps to user priority 5 both under RFC 8325 and by
precedence. EF would map to the voice queue under the first, which sites often police.

## The first version was harmful

The lab's links ignore the mark, so no scenario shows its effect. A throwaway change of the simulator gave marked datagrams strict priority in every queue.
Cells have closure p50 / p99 in ms, from one run each.

| Marked | `site.yaml`, 20 s | The same with a radio of 150 Mbit/s, 12 s |
|---|---|---|
| Nothing | 47.4 / 66 | 86 / 333 |
| All safety data | 46.5 / 59 | 74 / 1,993, with 475 violations |
| **Safety data, unless its link has other data in flight** | 46.6 / 65 | 70 / 230 |

All lanes of a link share one sequence of packet numbers. The acknowledgement of a closure that has overtaken a long queue therefore reports the queued packets as
lost. They are sent again, and hold the robot's window meanwhile: robots' amplification rose from 1.10 to 1.22.

A closure now overtakes only the data of other links. Separate loss detection for marked packets would also help a robot that is receiving a patch. It was not built.

## A wrong model

The first throwaway change let marked datagrams skip each queue without any rate limit. A throttled robot then built an unbounded backlog, and the runs showed
delays of seconds that no network would cause.
