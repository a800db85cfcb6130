# Bulk data beside closures

## Problem

The worst closures of `site.yaml` fell in the seconds of a patch. The delay window holds the radio's queue near its target, but it keeps
every shared resource full: the radio, the disk and the gateway's loop.

## Options

| Option | Result |
|---|---|
| Delay window only | Simulated `site.yaml`: closure p99 94.6 ms, patch 6.5 s |
| **Half of a leaf's rate, and a quarter of the node's own toward relays, for 1 s after safety data** | 84.0 ms, patch 8.9 s (limit 15 s) |
| The same for every leaf | `slow-radio.yaml` needs 45 of its 60 s at the full rate, so leaves up to 4 Mbit/s are exempt |
| Triggered by any data of the safety class | Feeds between gateways use that class, so the limit never ended. Only data toward leaves counts. |
| Catch-up offers paced too | A returning robot's live messages wait behind them, so only chunks are paced |
| Feedback from closure delay | Not built: each probe for the limit would put its own samples into the p99 |

`TestClosuresOvertakeBulkData` allowed 45% of a fast link to stay unused beside closures, and now allows 55%. A second reader accepted that.

## The idle radio

4 MiB to a zone takes 4.5 to 4.8 s in the simulator, against a target of 4.2 s. A trace of the slowest robot has 0.27 s until acceptance (the
payload is synced on a majority), 0.27 s lost while the window opens, and then 1,000 datagrams/s at about 94% of the granted bytes. The 43.5 KB that a 64 KiB buffer can
grant one link, less its reserves, is just below the 41 KB that the round trip and the acknowledgement spacing need. Removing the radio's cap or its loss changed nothing.
