# Patches under Wi-Fi power save

## Problem

An access point holds the datagrams of a sleeping radio until its next beacon, usually every 102.4 ms. On real processes, a `bulk` patch of 4 MiB was
still pending after 160 s, while the same bytes as `normal` took 12 s. The delay window sends when an acknowledgement arrives, which is just after a beacon.
Every sample is therefore a whole interval above the minimum, and the filter that removes jitter never sees a low one.

## Options

| Option | Why not |
|---|---|
| A minimum rate for each window | On a link that is slower than advertised, it puts up to 64 KiB in front of a closure |
| Take the spread of idle round trips for the path's own | Another relay's patches cause the same spread |
| The [route probe](../bugs/relays3-4-longer-route.md) | Its pings meet a random phase, any low sample lowers its base again, and it is off while closures flow |
| A ping at half the delay | On a slow link it waits behind the full datagram and arrives with it, exactly as under a hold |
| **A second full datagram at half the delay** | A hold halves its delay, a queue leaves it, and a slow link adds to it |

## What failed on the way

Simulated, with 1% loss. "Patches" is the time of 20 patches, or of 8 in the last three rows, at 102.4 ms, without and with closures.

| Variant | Patches | Fault |
|---|---|---|
| No probe | 275 and 315 s | |
| Probes only at a window of one datagram; the period becomes the base for 10 s | 39 and 39 s | Each expiry cost about 4 s, and a datagram that just missed a beacon halved the window |
| Probes at the initial window or below; base plus period, for 150 periods | 26 and 31 s | On the full radio of `return-in-overload.yaml`, 20 of 6,298 probes completed a false series, and seed 24 missed P5 by 0.9 s |
| The periods of a series must also be equal | 32 and 38 s | 2 false series in 6 seeds. The probes of 100 patches slowed the backlog of `TestBacklogTakesACongestedRadioFromPatches` past its limit. |
| Four probes in a series, and one new series a second for a relay that knows no hold | 38 and 40 s | Route probes broke most series, and each failure waited 1 s |
| **A probe only from a reduced window whose period has just repeated, and no wait after a failure** | 30 and 26 s | |

A single patch takes 16 and 20 s instead of 260 and 278 s. The grant alone would allow 11 s.

## What remains

Many robots in power save need about 2.5 times what the grant allows, mostly to find the hold again after it expires. At an interval of 307 ms a patch takes 79 to 127 s instead of 750 to 900 s.
After power save ends on a congested radio, a window can keep one interval of queue for up to 150 intervals.

`TestBacklogTakesACongestedRadioFromPatches` passed or failed with almost every variant. Its limit of 2.5 s is exceeded with 8 of 40 seeds without any probe (mean 2.30 s),
and with 12 in the variant before the last (mean 2.33 s), so its one seed says little about a small change.

## Changed checks

None.
