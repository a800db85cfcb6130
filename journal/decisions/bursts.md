# Bursts and polls

## Problem

A delivery costs a device a wake-up, a sync and a receipt: about 600 us on the test machines, with its gateway's share. The work per message is
a tenth of that. At 11 messages/s per device, a fixed interval of 70 ms batched almost nothing. A broadcast to idle devices also started 633 syncs
at once, which held the ledger's sync for 20 to 50 ms and filled the radio in front of the next closure.

## Decisions

| Option | Result | Kept |
|---|---|---|
| Interval doubles per device until a burst has 8 offers, up to 264 ms; three single offers halve it | With the next two rows, simulated `site.yaml`: syncs per delivery 1.09 to 0.83, closure p99 101 to 95 ms, broadcast p99 328 to 896 ms | yes |
| A safety message that does not require the device waits for its burst, at most 528 ms and two per sender | Simulated site closures: p50 72 to 57 ms | yes |
| A poll rides on a receipt, and its answer on the next offer | With a 580 ms interval, no poll wake-ups for the primary on a busy device | yes |
| Sending such a safety message in the normal class | Not built: it has no second copy there, and the next required closure would wait for its loss | no |
| The lateness timer follows the burst's last serial | Any receipt stopped it before, so the best time fell to 1 ms and every burst looked late. Broadcast p99 835 to 476 ms | yes |
| The site's least interval falls only after 3 s without lateness | Before, it held the machine at the edge of saturation. Load of a 1,500-node site with broadcasts only: 0.69 to 0.51, with the longer poll interval | yes |
| At least 132 ms, and always in the device's phase, while closures flow | 14 s of real `site.yaml`: closure p99 188 and 215 to 96 and 102 ms; acceptance p99 103 to 20 ms | yes |
| Three copies of a leaf's urgent receipt after a loss | Simulated p99.9 154 to 115 ms, longest 342 to 154 ms; p99 unchanged | yes |
| The inbox hands recent messages from memory | Removes a read and a parse, 7% of a leaf's profile; not timed alone | yes |
| Three start-up shares for the primary instead of two | A third relay could not connect, and two failover tests failed | no |
| Wait up to 150 ms for the best-ranked relay at start; no return while the link is busy | A wiped robot's worst delay in simulated `faults.yaml`: 2.5 to 2.1 s | yes |

The price is latency of `normal` messages on a busy site, and up to 280 ms more to notice a dead relay.

## A mistake that a test found

With polls 580 ms apart, one lost status let the standby's next answer overtake the primary: one false failover per second among 600 robots.
The selector now has a timer for an overdue answer.
