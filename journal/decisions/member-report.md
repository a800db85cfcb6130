# One member at a glance

A model review typed a paused robot's name into the dashboard and got "No messages.", although the robot lacked seven.
Another could learn nothing about a slow robot but `transferring`. Every read started from a message, and none from a device.

## What a member lacks

| Option | Result |
|---|---|
| Filter `GET /v1/messages?peer=` | Not built. A page scans up to 20,000 messages, newest first, so the oldest, which blocks the others, comes last. Proving that nothing is pending scans the whole history. |
| Ask the relay's cursors | Not built. A robot that is off has none, and that is the usual case. |
| Ask every site's ledger, through the indexes that receipts already use | Chosen. Blocks and runs in which the member is not pending are skipped, and nothing new is stored. |

A run of the archive has only a superset of its targets, so an exact count would read every page on the leader's loop.
An answer reads at most 8 pages and gives two bounds instead. `TestArchivingChangesNoAnswer` compares the pages and the bounds with its model;
it fails within 19 cases if a recent message may be listed before an unread archived one.

Those indexes drop a target once it is refused, so refused and expired messages are not listed. The output says so when nothing is pending.

## The link

| Option | Result |
|---|---|
| Add the figures to each relay's presence report | Not built. Every leader would receive them for every device each second. |
| The serving gateway dials the relay | Not built. A relay accepts only its own site's nodes and its fallbacks. |
| The site's leader passes a query on | Chosen. It dials a relay that is no gateway for the duration of the query. |

Totals since the handshake hide a new fault on an old link, and two readings per request would add their distance to every answer.
So a relay keeps two readings per device for the rate and two for the loss, which polls advance. That is the cost while nobody looks:
96 bytes per device, two comparisons per poll and one addition per acknowledgement.

Among 375 robot processes, one behind an emulated 2 Mbit/s, 3% loss and 10 ms each way with 5 ms of jitter showed 1.9 Mbit/s,
3.1% of 1,737 packets and a base round trip of 25.3 ms. Its bytes done grew by 480 KiB in 2 s.

## Timings

These are from a shared machine with a load average above 100, so they are upper estimates. `BenchmarkMemberReport` has 60 sites and 37,980 members,
of which 62 gateways and one robot run, without WAN delay. Medians of 10:

| Case | HTTP | `members show` |
|---|---|---|
| A connected robot | 29 ms | 49 ms |
| A robot that lacks 50,000 messages | 34 ms | 53 ms |
| The same with `--all` (mean) | | 1.5 s |

`BenchmarkPendingMessages` times the leader's loop with 90,000 retained messages and cached pages: 2.2 ms for a robot that lacks all, and 0.5 ms for a member
that lacks none. Both grow with the number of archived spans, since each is tested against the runs. An open page repeats that every 2 s in every site.
Walking the runs instead would remove the 0.5 ms; it is not built. A run with an hour of history did not finish its setup within 200 s.

## The dashboard

A site's tile counts closed and blocked zones and never says "clear", because the list of sites has no validity.
The versions of an artifact in all sites are read only while that artifact is selected.
